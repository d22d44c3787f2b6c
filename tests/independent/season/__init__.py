"""Every kind of client at once, on a shared channel with real meters, while machines fail."""
