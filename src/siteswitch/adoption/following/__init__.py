"""What auditors do for adopted tables as they follow the journal."""
