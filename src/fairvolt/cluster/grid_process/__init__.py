"""The grid simulator as a real-time process."""
