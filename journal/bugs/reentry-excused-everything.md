# Re-entry excused everything

Found by the outside check of 0a5b6a60 (records/reentering-called-short and reentering-spill-booked-as-trips). A 250 s spell of idle inverters was short of capacity, and curtailed sun was booked to trips.

**Cause.** A returning inverter counted as tripped.

**Fix.** The audit follows its cap from the recorded service. Recording the cap would have changed the format, and left released records unjudged.

`tests/audit/test_evidence.py` shows it.
