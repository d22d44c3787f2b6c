# A device that 0.2.0 installed followed one beyond its switch

**How it showed.** After a transfer, a device that 0.2.0 had installed just behind a switch, or alone between two, took the zone and the pauses of its nearest neighbor, which the switch had parted from it.

**Cause.** Later releases write the last switch above a device into its line in the ledger. 0.2.0 did not, and a line never changes.

**Fix.** As a grid process starts, it appends an amendment for each such line. Hosts take it as they take an installation, and a controller that has already followed a switch follows it anew. All other readers skip the line, as they skip a start's mark.

| option | why not |
|---|---|
| The host works out the switch | Its map has no names of buses, which are other people's homes. |
| Rewrite the old line | Ledgers are compared by a checksum of all their lines, so each host would give its own up. |
| Rebuild the batch, as for a new row | It was tried. The zone changed, but the orders of the old zone stayed in force: only a move by a switch looks at them again. |

**Test.** `tests/orders/test_new_tables.py`.
