# Most neighbors could talk a box out of its pause

**Found by** a review of the boxes' quorum, for its model. A box lost its disk in a pause. Three neighbors of five had missed the order and two were silent, and it commanded again.

**Cause.** An order is on any three boxes of a zone, so no share of one box's neighbors is sure to have it.

**Fix.** Its record names its latest pause or opt-out beside the mark. It stays neutral until it has that order, its end, or a sweep that voids it. `benchmarks/models/box_orders.m` holds in 107,568 states with four neighbors, and fails with `RECORD_NAMES_IT: 0`.

**Why not on its standby curve.** A box is in this doubt only if its record says that it was paused, and the pause took the curve off. To put it back would end a pause on a guess. A box whose record shows no pause keeps its curve while it waits.

**Cost.** About 25 digits in the record's note. If no neighbor has the order, the box waits until the operator repeats it or its resume.

**Test.** `test_nor_can_most_of_its_neighbors`.
