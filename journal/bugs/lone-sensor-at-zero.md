# One sensor at 0 pu took its zone to its limit

**Found by** a tester, on the imported IEEE 123.

**Cause.** A neighbor beyond a regulator bears out nothing. So the only device of its section could lead its neighbors by any amount, and a sensor that was stuck from the start showed no jump either.

**Fix.** No lead of over 0.3 pu is possible. The device still acts alone.

**Wrong at first.** To take such a reading for none left the device idle, which promise 2 forbids to one that alone sees a breach.

**Left.** A smaller error in such a sensor is still believed.

**Test.** `test_the_only_sensor_behind_a_regulator_moves_nobody_by_reading_nothing` in `tests/control/test_unlike_devices.py`.
