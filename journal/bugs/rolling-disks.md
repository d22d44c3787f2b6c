# Disks that were replaced in turn lost a cut

A box on a new disk answered as soon as it had its own record back. The copies that it held for others came seconds later, with their checks. An operator
who then replaced the next disk took the last copy, and that agent started from its settings.

A start now has a last stage, `COLLECTING`, until its neighbors have [briefed](blank-witness-votes.md) it. It comes after the adoption, since two boxes that
start together would otherwise wait for each other. Withholding the grant would not do: a start needs only a majority, and could skip the leaf of a star.

Test: `test_each_disk_may_go_as_soon_as_the_box_before_answers`.
