# A seal outlived what it vouched for

## How it showed
Both came from aimed histories in virtual time.

1. **A lost cut.** A witness came back on an old disk that still held a seal. The owner, on an empty disk, passed that seal on to a witness that had missed the cut, before it had the record.
   After a second power cut, those two seals outvoted the one box that had the cut.
2. **A hang.** A box was left out, and `[neighbors]` was then edited to two or four, as the manual advises. That box never counted toward a start again. With two neighbors, the owner never started.

## Cause
1. A start took over the newest view as it was, though only the step that first seals checked who holds the record.
2. With an even number of witnesses no view is given out, so the stored one stayed for ever, and every poll obeyed it.

## Fix
1. A start keeps a seal only if the answers prove it: they are then enough by themselves. Otherwise it goes back one step, and seals again once both hold the record.
2. A poll ignores a witness's being left out unless there are three, and the owner lifts any seal that it finds.

Tests: `test_a_seal_that_comes_back_on_an_old_disk_vouches_for_nothing` in `tests/durable/test_four_boxes.py`, and `tests/durable/test_changed_neighbors.py`.
