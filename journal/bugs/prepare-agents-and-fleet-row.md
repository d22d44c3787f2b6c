# `prepare --agents` crashed on tables with `fleet_row`

**Found by** a tester, as a `KeyError`.

**Cause.** Boxes are numbered by their rows, but their neighbors came by the numbers in that column.

**Fix.** The devices are numbered by their rows first.

**Test.** `office/test_numbered_rows.py`.
