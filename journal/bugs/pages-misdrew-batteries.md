# The pages left out a battery's floor and job

**Found by** the outside check of 0a5b6a60.

**How it showed.** "Range 20 to 95%" with a reserve of 50%, and "injects all headroom" while it drew 2.5 kW. One counted in its zone's charge before it was installed. "Paused" had nearly the color of "not enrolled".

**Cause.** Frames had neither floor nor job, and ticks before an installation are padded with the opening charge.

**Fix.** Frames have both, with ordered reserves. Frames and series leave out a battery until its first enrollment.

**Tests.** `web/test_what_happened.py`: the two `test_a_battery_...`.
