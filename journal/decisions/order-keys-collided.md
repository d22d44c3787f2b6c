# One opt-out erased another

The outside check of 0a5b6a60 found it, with `core/orders-replace-each-other`. An order's key was a CRC of its id XOR a CRC of its terms, and their differences cancelled. New orders are salted with BLAKE2b, marked by a bit of their kind; stored ones keep their keys. Cost: machines of the earlier release pass new orders on, but do not obey them.

Tests: `tests/orders/test_lasting_orders.py`.
