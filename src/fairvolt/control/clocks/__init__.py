"""The time of a host, and of a zone."""
