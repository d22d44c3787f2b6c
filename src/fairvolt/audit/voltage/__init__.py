"""Promise 2: voltage."""
