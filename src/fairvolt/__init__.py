"""Leaderless voltage control for home batteries and solar inverters."""
