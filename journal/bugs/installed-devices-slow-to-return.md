# Installed devices were slow to return

**How it showed.** A restarted host took 8 s to learn of 800. Two announcements that the kernel joined could not be decoded.

**Cause.** Hosts stored nothing, and the grid process announced ten a tick, each as bare bytes.

**Fix.** Hosts read them from their own disks before they serve. One that lacks some gets them at once, in rows that each say where they belong. A replaced host could then wake with a row that nobody had fenced, and stay; it now exits once the table's rows are fenced.

**Test.** `tests/cluster/test_grid_data.py`, and `test_pieces_make_the_same_ledger_however_they_are_joined_repeated_or_mixed` in `test_installations.py`.
