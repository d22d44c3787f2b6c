# A later guard undid an earlier one

**Found by** the outside check of 0a5b6a60: `lasting/first-command-past-a-cut` and `lasting/retired-device-commanded`.

**How it showed.** A controller that restarted just after a cut commanded up to 0.24 kvar past it, and one on a retired device commanded vars.

**Cause.** The guards were a chain of clamps. The last pulled a start's first command to within a step of the output, which still lagged above the new rating.

**Fix.** Each axis has one range (`control/limits.py`). Rating, charge, ramp and the ramp from the output can only narrow it, and one last check holds every command against it.
Where nothing is left, no command goes, and the one in force expires. Hosts and agents run the same kernel.

The range begins at the inverter's rating, and not at the rule's reach. The reach falls to 0 at once in a pause, and to a new rating before that is committed, while the command must still ramp down.
Clamping once more after the last guard was the other option. It would have traded the breach of the rating for one of the ramp.

**Cost.** Such a start waits until the output is within a step of the new rating.

**Test.** `control/test_limits_after_restart.py`, the output that lags above a cut. On 0a5b6a60 it fails for the cut to 0.
