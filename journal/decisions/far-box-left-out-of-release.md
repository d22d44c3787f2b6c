# `release --all` missed a far box

Found by a review. On an outdated copy of the folder it exited with 0, since only a new box's neighbors knew of it.

A `prepare` that adds a box, or lists one again, now draws a `roster` for every box's file. A running agent takes it up, and names it in each answer. A folder that lacks it is outdated.
A list of all boxes would not fit every answer, and an id for every `prepare` would outdate copies that lack nothing.

**Left.** If no box that answers has got its new file, nothing in reach knows of the new one, and no design can mend that. Take two histories: in one nothing was added, and in the other a folder on another machine added a box that is in no old box's range.
The copy's files and every old box's state are the same in both, so the command answers alike. It could only never exit with 0, or ask a central list, which the fleet must not need.

Test: `tests/keys/test_true_answers.py::test_release_of_all_notices_a_street_that_is_new_or_back`.
