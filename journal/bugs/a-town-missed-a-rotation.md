# In a fleet of over 8,000, a rotation that 130 missed voided no key

**Found by** the outside check of 0a5b6a60, S7 of its inventory; this was [left of it](old-keys-outlasted-a-rotation.md).

**Cause.** The bitmap of those that are behind has a bit for each machine, and must fit one datagram.

**Fix.** It is deflated where that is shorter. 1,000 of 11,400 then fit, and 4,000 still do not. **Cost:** none.

**Test.** `test_a_list_has_room_for_those_of_a_whole_town_that_miss_a_rotation`.
