# A day's kvar followed its kW

**How it showed.** With a `QMult`, or loads of different shapes and power factors on one bus, `day/` was up to 0.015 pu from OpenDSS's daily
solution of a two-span feeder. `replay` confirmed it, since it was given the same multipliers.

**Cause.** The weather has one load multiplier for each bus.

**Fix.** Where kvar do not go with kW, the day moves them to buses of their own on the same nodes, one for lagging and one for leading kvar,
since a multiplier is never negative. The weather, the record and the audit need no change. Other feeders get no such buses.
The check in OpenDSS adds a load for each, and no longer scales the fixed kvar of models 6 and 7, which had put a right day 0.005 pu off.

**Test.** `tests/opendss/test_days.py::test_kvar_take_their_own_course_through_the_day`.
