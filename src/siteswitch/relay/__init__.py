"""Stands between many guards and the few keepers."""
