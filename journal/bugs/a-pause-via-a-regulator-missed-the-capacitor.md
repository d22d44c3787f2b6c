# A pause given with `--via` to the regulators missed a capacitor

**Found** by a tester on real hosts. The command exited with 0 and said "Not yet", and the capacitor took commands for good.

**Cause.** An order with `--via` spreads by radio alone. The regulators and capacitors of a circuit are one zone, but nothing joins their radios.

**Fix.** The stores hand on that zone's orders, as they do for a rule that sends no frames.

**Test.** `tests/members/test_orders_via_a_member.py`.
