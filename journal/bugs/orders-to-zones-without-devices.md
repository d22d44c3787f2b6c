# Orders missed zones that the tables give no device

**Found by** outside testing, in `all-zones-skips-transferred-devices` and `pause-of-emptied-zone-cannot-be-resumed`.

**How it showed.** `pause --all-zones` exited with 0 and left 42 transferred devices commanded. A pause of such a zone could not be resumed once they had gone back. `resume --all --all-zones` exited with 1 if one zone had no pause.

**Cause.** The command chose zones by the tables, and drafted only on the word of a running controller.

**Fix.** `--all-zones` is every zone. Any host's clock will do for drafting, and a zone with no controller is acknowledged by the stores. Its cell is unknown, so that takes a quorum of every cell. A zone with no pause refuses nothing unless all are so.

**Test.** `tests/orders/test_whole_answers.py` and `tests/orders/test_zone_view.py`.
