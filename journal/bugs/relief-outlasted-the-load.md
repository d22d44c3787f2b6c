# A battery that missed the end of its bars went on discharging

**Found by** outside testing: `verdicts/relief-outlasts-the-load`.

**How it showed.** 31 s after an evening's load had gone, up to 4 of 72 batteries still gave 2.7 kW, on the default radio.

**Cause.** A meter told its bars in every round, but their end in only one. Silence keeps the bars for five.

**Fix.** It tells the end for as long as silence would keep them (`Knots.have_lately_ended`). That traffic does not depend on loss.

**Test.** `test_a_battery_that_missed_the_end_of_its_bars_is_told_again`.
