# The summary exited with 3 for an entry box that it did not need

**Found by** a tester, and listed as a known issue with no test.

**How it showed.** The office could not reach one of two entry boxes, and the other brought the figures of all boxes. `status --summary` exited with 3 if the silent one was listed first, and with 0 if it was second.

**Cause.** An entry box is skipped if an earlier one has reached it. A failed call stayed a problem, whatever a later one brought.

**Fix.** It is a problem only if no other entry box has reached that box.

**Tests.** The last two of `office/test_through_a_box.py`.
