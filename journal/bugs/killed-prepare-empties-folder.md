# A killed `prepare` left a folder without its settings

**Showed.** In `benchmarks/change_drill.py --homes 6 --kills 1`, `prepare` was killed after `rotate-keys`. Every box's settings, both tokens and the revocations were then only in `earlier-1/`, so no command could reach a box.

**Cause.** A rotation did not list the files that it rewrote, so they passed for edited ones. And edited files were moved aside before the new ones were synced and moved in.

**Fix.** A rotation keeps its files listed. An edited file is copied aside, and stays until the new one takes its name.

**Test.** `tests/record/test_foreign_folders.py`.
