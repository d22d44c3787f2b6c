# The gateway counted boxes that were not built, and missed those installed later

**Found by** a tester.

**How it showed.** With three of six planned boxes installed, every latch off failed and no schedule was followed, without a word in the log. Boxes that were installed after its start got no order. With half of a zone dead, the live half got no limit.

**Cause.** The desk read the planned zones, watched only the placement and its key, and followed a schedule only on the word of most boxes.

**Fix.** It reads the installed zones, and watches every file of the folder. On the word of fewer boxes it still orders what lies ahead or is stricter.

**Test.** `gateway/test_late_controls.py::test_it_counts_the_boxes_that_are_installed_by_now` and `gateway/test_following.py::test_while_most_boxes_are_silent_the_rest_get_a_stricter_limit_and_no_looser_one`.
