"""The lab: installs, starts, loads and breaks two data centers, and judges what clients saw."""
