# `year` and `sites` misread more load files, and exited with 0

**Found by** a tester, who wrote one known load in 90 forms. Earlier testers had left about ten of them as leads.

**How it showed.** About 40 forms gave another load with no word of doubt. On 30 homes the right file gave 1,278 customer-hours out of band.
The same load under `Energy (kW-hr)` gave 105,211, under `Time (EST)` with `--utc-offset-h` 0, and as a meter's register 40,764.

**Causes, and what the reader does now.**

| kind | cause | now |
|---|---|---|
| units | Two patterns knew only kW, kWh, kVA and mega, and only in the column's name | One parser, for names and for a column of units. Vars and volts are not chosen as the load |
| zones | Only `UTC` and `local` were known | A named zone, a column of zones or a UTC column beside it settles the clock |
| intervals | A start or an end was taken for an instant, and hours from 1 with minutes were an hour late | A row stands at its interval's middle |
| daylight saving | A table of four regions | One short and one long day at weekends near the equinoxes count anywhere |
| rows with no dates | They were read from 1 January whatever the other columns said | Hours and days of the year order the rows. Any other calendar that does not begin in January is refused |
| registers | Nothing checked that a load goes up and down | Refused. A spreadsheet's days must be evenly paced |
| what a file cannot settle | Silence | A warning before the study and in its notes: a peak under 40% of the tables, readings that are 0 or stuck, two values at one time, kWh that change their pace |

**Not mended.** A unit that stands only in a title above the header is not read. An hourly file that lacks 3% of its rows hid its daylight saving in 5 of 40 trials. The notes name the unit and the clock that were used.

**Test.** `launch/year/test_files.py`: the new forms, `DOUBTS` and the new refusals.
