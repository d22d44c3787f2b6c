# Real losses of power

## The question

Does every acknowledged change, installation and order outlive a true loss of power, of one machine or of all at once?

One machine cannot answer that. A killed process leaves its unsynced writes in the page cache, so a missing sync never shows, and the
simulated disks only test the syncs that we thought of. No loss of power has been real since the registry was reworked, and since then
came the ledger's new format, facts, orders, credentials, changes in bulk and the rolling record. Separate machines also have their own clocks.

The smallest cluster that answers it has six hosts, so that two can be down while changes go on, a grid process, and an operator whose machine stays up.
