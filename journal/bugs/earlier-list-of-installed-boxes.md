# `release --all` exited with 0 and left a box engaged

**Found** by outside testing: `mesh/old-list-release-all-exits-0`.

**How it showed.** From a copy of the folder whose `installed.json` lacked the latest box, `release --all` and `status --summary` left that box out, and exited with 0.

**Cause.** A folder counted as outdated only if a box knew of one that it had not *prepared*.

**Fix.** Each box's answers name its witnesses. A witness that the folder has as not yet installed is asked whether it still waits for `install`, and unless it says so, the folder is outdated. Over a mesh only the entry boxes' answers carry that, so `--all` and `--summary` go by the boxes that answer a round of figures. Boxes of 0.4.0 name no witnesses there.

**Test.** `tests/office/test_added_boxes.py`, directly and through an entry box.
