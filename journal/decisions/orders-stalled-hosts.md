# Many orders stalled hosts, and a pause waited behind them

The outside check of 0a5b6a60 found it, with `core/many-orders-stall-a-new-disk`, `lasting/ended-orders-stall-a-host`, `clients/resume-stalls-every-host` and `core/pause-waits-behind-other-orders`. Each new fact cost several passes over all that were held. Digests are now kept as facts come and go, only orders that may bind are reviewed, a backlog hands over 1,000 copies a tick, and pauses go first.

That still left commands late in half of all ticks. While a blank host worked through its backlog, its controllers' digests differed, and the whole zone sent them every order by radio. Such a controller now neither asks nor answers. With 380 orders on `big-zone`, all three hosts in one process, a tick fell from 465 to 1,086 ms to 45 to 153 ms. Cost: the blank host needs 38 s, and not under 30, for the opt-outs that it only keeps for others.

Tests: `tests/orders/test_lasting_orders.py` and `test_catching_up.py`.
