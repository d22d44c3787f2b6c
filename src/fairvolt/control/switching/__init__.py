"""Following line switches, and checking what was told of them."""
