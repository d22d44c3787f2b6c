# A shadow during a spill lowered a roof's guess at the sun for good

**How it showed.** A test of the clients shaded one of three spilling roofs for 5 s. In full sun again it gave 1.76 kW, and its neighbors 3.23, while `status` showed one ratio for all.

**Cause.** An output below its limit was at once taken for the sun. The next limit was a share of that, and hid the sun's return.

**Fix.** While it curtails, a dip counts only once it has lasted four times the dead time, lag and poll, which is 15 s with the usual settings. With real agents the three then gave the same within 0.03 kW.

**Cost.** Under a cloud that stays, the roof gives all of its shaded sun for those 15 s, which is less than it gave before. It then took up its share.
A test of the fix shaded all three roofs. After 5 s of that the bus was over 1.05 pu for 0 s in place of 4.4, but after 12 s for 6.6 s in place of 3.5, up to 1.059 pu in place of 1.055, with 7.0 kW in the mean for 8.4. That was not traced. The fix stays, as the old fault lasted a whole spill.

**Left open then,** and [mended since](roofs-stayed-dark.md): a longer cloud that passes while the spill goes on. A roof at its limit reads the same under any sun above that limit. The error is on the safe side, and ends with the spill. These were weighed by argument only:

| way | why not |
|---|---|
| Never lower the guess | Under a lasting cloud the roof would spill nothing, and a needed spill would begin late. |
| Lift the limit now and then | Under a lasting cloud each trial gives back the whole spill, on all roofs together, just where voltage is at its limit. |

**Tests.** `tests/agent/test_set_points.py`.
