"""Frames and the lossy medium that carries them."""
