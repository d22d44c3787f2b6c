# The record showed a later version at the tick of an acknowledgment

**How it showed.** In a drill with two grid processes, a change was acknowledged at tick 591, and a power cut followed 50 ms later. The record had the next version at that tick. Nothing was lost.

**Cause.** The next change already had its copies, so the grid process put it in force as it started. It went on from its last saved second, and so lived through tick 591 again.

**Fix.** A start that takes a change from copies skips the second that was not saved.

**On lost or old data** a test of the hosts saw it again: the start went on from the beginning of the last second that a host had saved, with all that the hosts gave back. Now it goes on after that second, and 5 s later still if it takes a change from copies, since a host saves only that often. That costs up to 6 s of the scenario. See `tests/cluster/test_replayed_ticks.py`.

**Left.** Other starts still repeat that second, as documented.

**Tests.** `test_a_change_that_a_power_cut_completes_is_not_dated_before_it`.
