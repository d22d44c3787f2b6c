# Curtailment for an inherited band was called needless

**Found** while writing the test of a known issue, which said that the audit does not judge an inherited band. It did find a device that ignored one. But it called a device that obeyed one by curtailing a breach of no harm.

**Cause.** The audit held the moved devices to the band, but narrowed the limits only on the buses of the order's own zone. The time to become fair, and the test for a conflict, went by that zone too.

**Fix.** All of those apply to each zone into which a device has taken the band.

**Test.** `test_an_inherited_band_is_judged_as_its_new_zones_would_be`, in `orders/test_orders_of_a_record.py`.
