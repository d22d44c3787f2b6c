# A late first command stepped past the ramp

**Found** by 4 of 2,000 fault schedules (9500360; 9500605, 9500675 and 9501235 with `--store records`).

**Cause.** A controller was frozen for a second between its reading and its first command. Meanwhile the standby curve moved the output by up to ten steps.
An inverter refuses a command whose echo is outdated, but a curve may never rest, so there it ramps a late command on from where the curve is.
That rule left out the first command of an epoch, which counts from the output. I first took the kW of an own volt-watt curve for a second gap, but its moves do outdate a command.

**Fix.** The rule now covers it. No controller could mend it, since none knows how late its command will be.
Refusing such a command would also be safe, but a controller that is always a tick late would then wait for the curve to rest.
The first fix clipped any late command to one step, so it would have hidden a bad one from the audit. The second moved it by at most a step for each tick that it was late, which still hid some, and counted none.
The inverter now remembers what it showed. It moves or refuses only a command that was within the ramp of that, and counts each as `taken_in_part` or `overtaken`. That covers kW too, and an inverter that is on no curve.

**Test.** `tests/grid/test_standby.py`, the late first command.

**Checked again** on fresh seeds: none of 600 schedules of `ramp_trials.py` from 7700000 failed, with 42,630 first commands, and none of 200 from 8800000 with `--store records`. The four seeds above pass.
