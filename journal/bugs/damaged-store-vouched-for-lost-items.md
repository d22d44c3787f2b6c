# One flipped bit lifted a pause

**Found by** outside testing, as `cells/damaged-store-lifts-pause`. A host whose stored pause had a flipped bit commanded at once, and for as long as it reached no peer.

**Cause.** A salvage kept every row that passed its own checksum, and so the store's history too. That history vouched for the digest that the inverter showed, though an item of that table was gone.

**Fix.** A salvage drops the history. A damaged store then proves itself only by its own digest, or by a peer, as a lost one does.

Damaging each row in turn showed a second way, and reading the salvage a third:

- A home note is outside the store's digest. If it alone was lost at the start at which new tables moved its device, no doubt arose and the inherited order was dropped. A moved device that shows restraints and has no note now takes its former zone's orders, as on a lost disk.
- A file that is found damaged while the host runs is written again from memory. A write that was queued before that image was reported as synced, and then overwritten by it. Such writes now fail, and are repeated.

**Tests.** `orders/test_damaged_disks.py`, and `durable/test_store.py::test_writing_it_again_undoes_no_write_that_is_reported_as_synced`.
