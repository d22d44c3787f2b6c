# Many orders stalled hosts, and a pause waited behind them

The outside check of 0a5b6a60 found it, with `clients/resume-stalls-every-host` and `core/pause-waits-behind-other-orders`. Each new fact cost several passes over all that were held. Digests are now kept as facts come and go, only orders that may bind are reviewed, a backlog hands over 1,000 copies a tick, and pauses go first. The stall was not measured again.

Tests: `tests/orders/test_lasting_orders.py`.
