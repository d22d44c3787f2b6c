# Probes side by side did not see a closed tie

**Found** by outside testing, as row N16 of its list.

**Cause.** Their turns go by the wires as they were prepared. A section that a tie has moved shares the other feeder's wires.

**Fix.** A box that knows of a moved switch is probed alone. To assume every tie closed would slow all installations for a rare state.

**Test.** `test_a_box_that_a_switching_has_moved_is_probed_alone`.
