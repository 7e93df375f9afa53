"""What a failover leaves to do in a cell: its report and its repair."""
