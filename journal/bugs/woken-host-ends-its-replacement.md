# While the grid process was down, a woken host ended its replacement

**How it showed.** A test of the fixes woke a replaced host while the grid process was down and the replacement stood still for 2 s. The replacement exited with 3, and so did the old host once the grid process was back.

**Cause.** Since the fix for [a whole machine that wakes](woken-grid-twin.md), a host that has stood still goes by its peers. But a peer gives the place to whichever twin calls after a second of silence, so its word did not say which is the later.

**Fix.** A peer that turns a twin away says whether it heard that one first, and only then does its word count. It uses a spare value of the same field, so no message is added. A peer that has restarted knows only the order in which they have called since.

**Test.** `test_its_replacement_stays_though_it_stood_still_just_then` in `tests/cluster/test_twins.py`.
