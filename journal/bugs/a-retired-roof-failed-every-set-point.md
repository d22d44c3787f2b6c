# One retired roof made every set-point of its zone fail

**Found by** a tester, on real agents behind a DNP3 master and an IEEE 2030.5 server.

**How it showed.** After `fairvolt retire` of one PV system, each set-point got `DOWNSTREAM_FAIL`, and no control was "started", though all others obeyed.

**Cause.** The gateway had just taken the command's rule, which excused only a box that watches. A retired device's box stays engaged.

**Fix.** A box whose device is not enrolled says that it only watches. The answer still names it, and `fairvolt limit` exits with 0.

**Test.** `test_nobody_expects_a_retired_roof_to_follow_though_its_box_is_engaged`.
