# A controller keeps its group's ratio from 2 to 4 s into a silence (open)

**How it shows.** Promise 5 has it aim by its own voltage after 2 s. Until 4 s it only drops a ratio that pushes its bus away from 1.0 pu. The audit does not see this.

**Cause.** A lossy radio has such lapses all the time, and a device that left its group in each would be unfair.

**Tried.** To follow the curve from 2 s on. Two silent zones of `tests/control/test_silence.py` were then out of band too often, one of them newly oscillated, and the test of a wider band in `test_zones.py` failed. It was not kept.

**Test.** `test_a_controller_goes_by_its_own_voltage_from_2_s_into_a_silence` in `tests/control/test_silence.py`.
