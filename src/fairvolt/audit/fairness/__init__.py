"""Promise 3: fairness."""
