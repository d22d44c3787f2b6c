# A host crashed as it logged a long spell

**Found by** the independent drill `territory`, seed 7101, on overloaded cores. A host ended with `KeyError: 'voltage_min_pu'`.

**Cause.** The warning `long_spell` took the zone's voltages for granted, but a zone with no readings has none. A spell grows only while it is read, so it must have come to that zone with a device that a switch moved. That step is inferred from the code, since the log does not show it.

**Fix.** The warning names the voltages only if there are any.

**Test.** `tests/endless/test_blind_spots.py`, the zone that has no readings.
