# A spill or a cut lifted an export limit

**Found** by the outside check of 0a5b6a60, as U9. A roof that kept to 2 kW by itself gave 3 kW under a cut, and under a spill during which its home's load fell.

**Cause.** A client's limit may outrank the inverter's own. No register has that one, and the home's load moves it, so any limit above 0 can lift it.

| way | result |
|---|---|
| Take an output that rests 15% below `WAval` for an export limit | Built first. No make shows `WAval`, so all three still gave 3 kW. It also carried over to a replaced inverter. |
| Take a rise just after the limit for a lifted one | By argument: so is every clearing cloud. |
| Keep every limit below a declared export limit | By argument: the least spill would drop a roof by its home's load, past its ramp. It mends no default. |
| No spill unless an installer vouches | Chosen. Safety comes before voltage. |
| A cut's limit is 0 unless an installer vouches | The only limit that holds both whatever the load does. Not built: a cut to 90%, or a rating listed just under the nameplate, would switch off every such roof for good, and end its vars too. |
| A cut's limit is never above what the roof gave by itself | Chosen. All four models stay at 2 kW. |

**Fix.** The two chosen ways, unless `inverter.no_export_limit` is set. The answer to `engage` says so, and `problem` does while it costs anything.
What the roof gave counts from the start of the cut, and is in its record. At first it was not, and a review found that a restart at night left the roof dark for good.

**Cost.** By default no roof spills, so a zone that needs its reserve at noon stays high. A roof without caps that is cut under a cloud stays that low, down to 20% of its rating.

**Still open.** The home's load can fall under the limit of a cut, or of the probe. A cut that begins below 20%, or that an earlier release began, has its whole limit.

Three mends were built for that, and run once each on a FIMER without caps, with 4 kW of sun and a cut to 3 kW. The table has the most kW:

| way | cut in the dark, export limit of 2 | the export limit falls to 2 | cut in the dark, no export limit |
|---|---|---|---|
| as it is | 2.98 | 2.98 | 2.98 |
| the limit is on only once the output nears it | 2 | 2.98 | 4, past the cut |
| a cut in the dark allows a fifth of the rating | 1 | 2.98 | 1, until the cut ends |
| the limit is 0 | 0 | 0 | 0 |

None was kept, and nothing better exists. While a limit outranks it, a roof shows the same registers whatever its export limit is. To learn that takes switching the limit off, which passes the cut of a roof that has none.
So the limit must stay on, and below every export limit that the home could have: at 0. An operator who prefers that can cut the roof to 0. The probe is in the same position, since it must see a limit hold and lapse before a cut may rest on one.

Since then, such cuts are [refused](../decisions/no-sun-lost-unseen.md).

**Test.** `tests/agent/test_owners.py`, and on real processes with the files that `prepare` writes, `tests/agent/test_commands.py`.
