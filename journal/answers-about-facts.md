# Answers about switches and orders that were not true

Found by freezing some of four real hosts while commands were given.

- **`switch` was acknowledged on one disk**, so the loss of that disk could lose it. It now takes the rounds and the count of an order: `operator/spreading.py`.
  Each host also dated a request on arrival, so one that had waited at a frozen host could outrank a later one. Two tries did not show that, but the sender now fixes the version once.
