# A box and its replacement both exited

In one run of `agents-islands` on overloaded cores, a cut-off box came back, and it and its idle replacement exited with 3 in the same tenth of a second.

By reading: an idle box is silent for seconds, so the earlier one can take its place on its neighbors' links. They then turn the replacement away, which gave up after 2.5 s.
The earlier one needed about that long to gather the refusals that fenced it.

A box that has no doubt of its epoch now waits 5 s longer, and greets its neighbors meanwhile. So a replaced box that runs on exits up to 5 s later. A thawed one is in doubt, and exits as before.

Test: `test_a_box_outwaits_a_replaced_twin_that_has_taken_its_place_on_the_radio`. It feigns being turned away. [The races themselves](earlier-twin-won-the-radio.md) have tests of their own.
