# Commands stayed further inside a cut than any meter needed

**How it showed.** Under a cut, or on a roof rated below its nameplate, a meter of vars that was 0.2 kvar off cost 8% of the rating in sun: at a cut to 10%, five sixths of what was left.
An inverter that was slower than recorded, or ten bad readings, cost 6 to 8% for as long as the cut lasted.

**Cause.** One trim served vars and power, and it never shrank.

**Fix.** `trim.py` has one for each. A trim is given back once it has held a command, and a flat reading has stayed over 1% inside the cut, for five lags.

**Not done.** Giving it back whenever the reading is inside: each cloud would undo it, and the sun's return would pass the cut.
A sun that stays flat just under the limit still does that, by the meter's error, until the trim has grown again. No command passes the cut.

**Tests.** `tests/agent/test_trim.py`.
