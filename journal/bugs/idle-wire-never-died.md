# An idle wire blocked every outage above it

**Found by** the outside check of 0a5b6a60, `studies/idle-wire-blocks-outage`.

**How it showed.** Opening a recloser was refused, since one phase of a spur behind it was "live".

**Cause.** A wire that only induction feeds hung on the source in the tree, where no switch cuts it off.

**Fix.** It hangs on a fed phase of its own bus, or else on the rest of its wire. Import the feeder again.

**Tests.** `opendss/test_switched_studies.py`: `test_an_idle_wire_dies_with_the_others`.
