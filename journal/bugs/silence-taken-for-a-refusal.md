# An order was refused when it should have been tried again

**Found by** the outside check of 0a5b6a60, `core/opt-out-of-installed-device-exits-2` and a lead.

**Cause.** An installed device's number was read from one attempt at its status, and any failure was bad input. `resume` called an id unknown once three machines lacked it, however many were silent.

**Fix.** The first is repeated until the timeout, and then exits with 3. The second is "try again" while two of the zone's machines are silent.

**Cost.** With two machines down, a mistyped id is named only after the timeout.

**Tests.** The last ones of `tests/orders/test_order_commands.py` and `test_lasting_orders.py`.
