# The sweep voided orders that it had not seen

The outside check of 0a5b6a60 found it, with its inventory (L5). A majority could miss all three disks of an order. A sweep now needs all machines but one. Cost: with two dead, ended orders pile up.

Tests: `tests/orders/test_lasting_orders.py`.
