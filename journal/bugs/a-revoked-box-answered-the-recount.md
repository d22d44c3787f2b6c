# A revoked box answered the recount of its own lie

**Found by** a review's test on real agents with `--broadcast`, in 4 of 20 runs on busy cores. After `revoke`, the others still went by what only that box had said of a switch.

**Cause.** News is tagged with the frame key, and the old one counts for 30 s more. So the box heard the [recount](a-false-switch-state-outlasted-its-box.md), and answered that it had a later state at first hand. It needed no altered software.

**Fix.** A box takes no news in the name of one that is revoked. A letter that came in just before counts as said before.
**Cost:** until the next rotation, a box that 0a5b6a60 reissued gives news only to its neighbors.

**Left open.** Altered software can use another's name, as for any frame. A `reissue` within those 30 s makes its own name good again.

**Tests.** `test_news_of_a_revoked_box_is_refused_while_its_frame_key_still_counts` and `test_real_boxes_go_back_to_what_they_had_at_first_hand`.
