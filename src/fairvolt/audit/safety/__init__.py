"""Promise 1: safety."""
