"""Promise 4: durability of changes and orders."""
