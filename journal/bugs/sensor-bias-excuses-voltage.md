# Sensor bias excuses voltage

**Seen.** A bias of 0.0001 pu turned "late" into "short of capacity". Such a device's spill was never harm, nor its ratio unfair.

**Cause.** The `sensor` event was the excuse, whatever the sensor read.

**Fix.** A sensor is faulty only while its error passes a sound one's. Even then a device can follow its group, so voltage excuses it only while it reads at the other edge, and harm only while it reads above the band.

**Test.** the two `test_a_faulty_sensor_excuses_...`, and the labels of bias.
