# An installed device followed a neighbor across a switch

**Found by** the outside check of 0a5b6a60, `core/installed-device-on-wrong-side-of-switch`. After a transfer it ignored the pause of the feeder that fed it.

**Cause.** It follows the zone of the nearest device, which was chosen by ohms alone. Under `--zones section` that could also lie across a regulator.

**Fix.** Each switch or regulator on the way counts as more than all the wires (`grid_process/siting.py`).

**Left open.** Where its stretch between switches has no other device, it still follows one beyond a switch. So does a device that an earlier release installed.

**Tests.** `tests/orders/test_new_tables.py`.
