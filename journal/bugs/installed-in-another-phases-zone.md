# A device was installed in another phase's zone

**Found by** a tester, who installed devices at random buses of the IEEE 34.

**How it showed.** A PV system on phase B, before the first regulator, joined zone A. It followed that phase's ratio, and went on commanding through a pause of B. Preparing again kept it there.

**Cause.** A new device joins its nearest one, and a switch or a regulator counts as further than all wires together. That included the long branch by which the sketch of a feeder joins a source's phases. So a device of another phase was nearer than one of its own phase behind a regulator.

**Fix.** Only devices on the same phases count, if there are any. The first try made that branch longer, and the same PV system then joined zone BC, whose buses hang on those of B. A device that was installed so earlier keeps its zone, until it gets a row in the tables.

**Test.** `cluster/test_siting.py::test_a_device_joins_its_own_phase_even_across_a_regulator`.
