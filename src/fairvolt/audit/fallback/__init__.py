"""Promise 5: fallback and standby curves."""
