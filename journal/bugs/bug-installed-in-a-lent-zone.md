# A device that was installed during a transfer stayed in the lent zone

**Found** by a tester. A roof was installed with the `--zone` that its section had during a transfer. It stayed there afterwards, and missed its feeder's pause.

**Cause.** A new device follows the nearest one of the named zone, which lay on the other feeder.

**Fix.** Where there are ties, a zone with no device in the section is refused if another zone has one there. The message names that.

**Test.** `cluster/test_siting.py::test_a_device_cannot_be_tied_to_the_zone_that_a_transfer_lends_its_section`.
