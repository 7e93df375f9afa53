"""The four stores, each behind one small interface (`base`) with one contract suite."""
