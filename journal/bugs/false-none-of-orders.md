# "No order is in force" during a pause

**Found by** outside testing, in `orders-says-none-while-grid-is-down` and `desk-hides-orders-of-former-key`.

**How it showed.** `orders` exited with 0 and listed nothing, while the grid process was down, or in a folder that lacked `operator-keys.pub`.

**Cause.** The list came from replies with devices and with signatures that could be verified. Its wholeness came from any reply with a store.

**Fix.** Both come from one `ZoneView`. It lists what stores alone tell, and a machine with an order that cannot be verified does not count.

**Test.** `tests/orders/test_zone_view.py` tries every state of up to five machines. `tests/orders/test_whole_answers.py` runs the commands.
