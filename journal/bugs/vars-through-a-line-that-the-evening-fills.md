# Vars through a line that the evening fills

**Found by** measuring the table of `docs/switching.md` again. It was of 0.2.0, whose audit did not judge loading.

**How it showed.** Beside autonomous regulators, 16 of 24 evenings of `benchmarks/feeder_switching.py` break no harm, 12 of them by an overload. Of 8 that were repeated on fdd8c023, all broke it too, 6 by an overload.
It needs no switching. On the IEEE 123 at full load and in the dark, no control stays at 0.980 to 1.047 pu. A zone absorbs vars for its margin, at a ratio near -0.65, and takes the trunk from 158% to 174% of its rating. That rating is OpenDSS's default of 400 A.

**Cause,** by reading. With no meter, the estimate of a line's loading assumes a quarter of the peak load, at which this trunk has room.

**Fix.** None was tried. [Without a meter the load is unknown](../decisions/relief-of-full-wires.md#what-no-design-can-do-without-a-meter), but these vars serve only the margin, so a zone could go without them where a line is full at the peak load.

**Test.** `test_a_zone_adds_nothing_to_a_line_that_the_evening_fills` in `tests/switching/test_ieee123_switchings.py`, an expected failure.
