"""Repairs open findings. Every step is conditional or idempotent, so two may run at once, or again."""
