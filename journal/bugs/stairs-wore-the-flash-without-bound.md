# The stairs of `WMax` wore the flash without a bound

**Found by** a tester, on real boxes. It was never released.

**How it showed.** With default settings and a ramp of 0.1 kW/s, the end of one derating wrote `WMax` 36 times, where the allowance is 24. It took 159 s, since a box may change its record only every few seconds, and `set-capacity` exited with 3.
In the model, a limit of 10% that came and went each hour made 8,588 writes in 30 days. The allowance is for 9,000 a year.

**Cause.** [A flight of stairs](../decisions/a-limit-outlives-its-box.md) counted as three writes at most, and the slower the ramp, the more stairs it has.

**Fix.** The other stairs have an allowance of their own: 48, and one more each hour. While that is used up, no limit lowers `WMax`, and the answer names the roof. A restart refills it. So limits make about two writes an hour at most, whatever the ramp.

| what else was weighed | verdict |
|---|---|
| Count each stair among the 24 | One resume would leave no write for a derating |
| At most 12 stairs to a flight | Each would then pass a slow ramp, and safety comes first |

**Left open.** One flight can still pass 24 writes, and a derating's flights wait for nothing.

**Tests.** `agent/test_power_cap.py::test_by_default_a_month_of_limits_writes_no_more_stairs_than_hours_pass`, and the expected failure `test_by_default_one_rise_keeps_to_the_spare_writes`.
