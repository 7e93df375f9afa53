"""Drills: load and faults on a real lab, judged from the clients' record."""
