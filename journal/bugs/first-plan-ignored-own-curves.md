# A zone rang as it took over from its inverters' own curves

**Found by** outside testing: `verdicts/own-curves-ring-at-handover`.

**How it showed.** On a weak street with real meters, the last customer was high for 10.9 s of a calm minute.

**Cause.** The first plan took the reading of 1.077 pu for that of a ratio of 0, though the far roof's own curve was already curtailing 42%. So it asked for -1.21 where -1.59 was needed. Droop made up the rest and let go, three times over, as the curves faded.

**Fix.** A lane adds to its strain what its curve's spill still does beyond its zone's. The first plan is then -1.59. On ten other streets that need a deep spill, a customer was high for 3.1 to 6.9 s, against 7.7 to 12.4 s. Where no curve curtails, nothing changes.

**What failed.** To count the curves' vars as well asked for -1.72, and pushed a customer of a thin fleet to 0.938 pu (`as-built` seed 6520124).

**Test.** `tests/control/test_taking_over.py`.
