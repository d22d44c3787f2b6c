# One silent entry box held up every round

**Found by** a tester.

**How it showed.** With two entry boxes and one line dead, each round took 5 s, and every control of a gateway failed unsent.

**Cause.** A question ended only when the poll of every entry box had returned.

**Fix.** It ends once every answer is in, or once the entry boxes that were not silent before have fallen quiet. A sample is all the entry boxes of the zone that are not known to be silent.

**Test.** `tests/office/test_through_a_box.py`.
