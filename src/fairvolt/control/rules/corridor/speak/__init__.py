"""Speak: decides who sends a frame in this tick, and what it says."""
