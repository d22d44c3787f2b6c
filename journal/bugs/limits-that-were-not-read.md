# Limits that were not read

**How it showed.** A battery was asked for more than the rates of its bank in model 802, and for more vars than it states for the quadrants in which
it charges. With a model 123 that ended early, timers were written into the next model.

**Cause.** Those points were not in the nameplate, and no address was held against its model's length.

**Fix.** They bound a battery's writes; the vars of the charging quadrants do so while it discharges too, which can only give too few. A point
that lies behind its model's end counts as not implemented.

**Test.** `tests/agent/test_odd_settings.py`: the two that begin with `test_a_battery`, and `test_nothing_is_written_behind_the_end_of_a_short_model`.
