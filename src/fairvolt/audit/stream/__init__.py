"""The record as it streams by, a second at a time."""
