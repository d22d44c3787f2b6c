# An inverter that saves slowly was refused, or kept a trial

**Found** by the outside check of 0a5b6a60: slow-cap-refuses-engage and trial-cap-stays-for-good. One was refused with "no answer". Another kept a trial cap and curve after its release.

**Cause.** A setting was judged by an answer within a third of the timer, and by one read at once.

**Fix.** A setting counts once it shows, within 2 s, answered or not. An agent's value that does not show is written back. A longer timeout was rejected, as a cut would lapse meanwhile.

**Cost.** 2 s for each write that is ignored.

**Test.** `tests/agent/test_as_found.py`.
