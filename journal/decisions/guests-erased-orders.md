# A switching erased a spare feeder's pause

The outside check of 0a5b6a60 found it, with `core/pause-of-spare-feeder-is-erased`. Controllers dropped the facts of a zone that they left, and only guests had these. They now keep orders, and take their ends. Cost: disk.

Tests: `tests/orders/test_lasting_orders.py`.
