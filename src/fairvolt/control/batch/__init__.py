"""Many controllers as one batch: its rows, its growth and its new settings."""
