# A harmless bias still excuses

**Seen.** With a bias of 0.0001 pu, reserve spent on a held bus was "excused". With 0.015, a spill of all the sun was "kept", though the vars held even the false reading in band.

**Cause.** A device counted as misled whenever its faulty sensor read out of band, or would without control, even if the truth said the same.

**Fix.** The reading must ask for more than the truth does (`Stretch.misled_toward`). A spill is held against the reading without that spill, not without all control.

**Test.** The last two of `tests/audit/test_lax_excuses.py`.
