"""Promise 6: no harm."""
