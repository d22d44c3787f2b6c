"""Judges a run from its record and its scenario alone."""
