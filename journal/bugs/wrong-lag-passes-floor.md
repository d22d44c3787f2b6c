# A battery that is slower than recorded passed its floor

**How it showed.** One of 251 random scenarios from the ends of every range broke "charge", with `lag_error = 0.01`. An aimed test showed it with a recorded lag of 0.7 of the truth too.

**Cause.** The guard counts the energy that is still under way as the output times the recorded lag, and trusted that figure.

**Fix.** `control/seen_lag.py` measures the lag: the energy by which the output has fallen behind its commands, over how far it has moved. Where that is longer than recorded, the guard takes 1.5 times it.
A controller that restarts while power flows takes the longest that the format allows, 100 times the recorded one, until the output moves.

**Test.** `tests/control/test_wrong_lag.py`: 400 batteries of mixed hardware, at both edges, with and without restarts.

**Cost.** After a restart in mid-flow, a battery near its edge tapers sooner than it need.

**What failed.** Counting the commanded energy that is not yet delivered needs no lag at all, but a polled inverter takes only some commands, and the count was off by enough to pass the edge.
Trusting any move after a restart failed with a dead time of 2 s, also when the move had to be half the output: commands from before the restart made the lag look short.
