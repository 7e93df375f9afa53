"""Load, a record of what clients saw, and a checker for the five promises.

The judge knows siteswitch only as its users do: Lorewiki over HTTP, and the operator's commands. It imports nothing
from the harness, so a mistake there cannot excuse itself here.
"""
