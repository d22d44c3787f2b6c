# An empty witness confirmed a replaced box

In a pair, a frozen box was replaced, and the replacement acknowledged a cut and went down. The one witness came back on an empty disk, knew no later
epoch, and confirmed the thawed box, which wrote past the cut.

A box in doubt now needs witnesses that [know](blank-witness-votes.md). A start may fall back on all of its neighbors, since its own disk or theirs is right.
A box in doubt may not: the disk that is right may be its replacement's. If they have plainly lost their disks, it waits until somebody restarts it.

No design does better. A box that was only frozen while its one neighbor lost its disk sees the very same messages. I weighed a timeout, which only delays the
unsafe write. An *old* disk at a single neighbor has [an entry of its own](replaced-box-beside-one-bad-disk.md).

A start's first lease counts as part of the start. Otherwise replacing the two disks of an engaged pair in turn would strand a box.

Test: `test_a_thawed_box_whose_one_witness_is_empty_waits_for_a_start`.
