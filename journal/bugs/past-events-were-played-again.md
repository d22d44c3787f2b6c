# A scenario's past events were played again

Found by the outside check of 0a5b6a60. Each start of a grid process sends past requests and orders again, and trusts their ids to make that harmless.

- `upkeep/past-request-hits-moved-device`: new wires brought a device under a past request's selector, which undid its cut. An edition now writes a past request with the devices that it had.
- `upkeep/ended-scenario-pause-comes-back` and `lasting/resumed-pause-back-after-prepare`: an order's id was its place in the file. An edition now writes each id down: the earlier one, or a fresh one for a new order.
- `lasting/resumed-pause-back-after-a-week`: controllers forget an end after a week. A start now repeats no order that is as old. The cost: one that reached nobody for that whole week is dropped at a restart.

Not taken: a list of what was sent, on the grid process's disk. That disk may be lost or old.

Tests: `tests/cluster/test_changeover.py`.
