# A mark that no order gave any more idled a zone beside two dead hosts

**Found by** a tester, on real hosts. All came from [the marks](order-marks.md) and [the warning](hosts-that-missed-a-pause.md). Each lasted until a dead host returned, since only a quorum ended the doubt.

| how it showed | cause | fix |
|---|---|---|
| A paused section was back-fed. Its 7 controllers waited, and so did 53 of its new zone, which had never had an order | They heard of the transfer in the tick of their boot, and held their marks against the new zone's orders alone | A mark is held against each zone whose orders the controller has. One that fits another zone counts as a move from there |
| A host lost its disk in a pause that was then resumed, and stayed neutral though it held the pause's end | A mark covered its order's date, which an end overwrites | That of an order without `--for` has no date, so up to four latest ends are put back and tried |
| A lost opt-out idled all 20 controllers of a zone, at 1.073 pu | A host with one device of a zone took any lost mark for a pause, and warned the rest | A warning takes two equal marks |

**Costs.** A lost pause can pass for ended ones in up to 5 cases of 6,911, where it was 1, until the fetch. A host with one device of a zone warns nobody, so hosts that never had the pause command until they hear of it.

**Not chosen.** Leaving out the times of a timed order too: an old disk with a shorter draft of it would pass. So one that is resumed early still needs the quorum. Boxes are as they were, since their doubt also covers their clocks.

**Tests.** `tests/orders/test_marks_borne_out.py`.
