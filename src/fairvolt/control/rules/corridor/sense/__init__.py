"""Sense: how near its limits each bus in a lane's care is, and how far that can be believed."""
