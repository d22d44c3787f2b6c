# A cut in an outage gave a false breach of safety

**Found** by `generate_safety.py` with crashes added, seeds 30077 and 32059: "commanded off the grid".

**Cause.** The time to ramp to neutral was reckoned from the new rating, though the command had begun at the old one.

**Fix.** A command that falls a whole step on both axes is no breach, as under an order.

**Test.** `tests/switching/test_switched_audit.py`, beside that of the true breach.
