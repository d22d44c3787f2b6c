# Lost pages of ids came back too slowly

**Showed.** After 405 changes, three disks replaced 15 s apart lost a page, and new requests were refused. Disks replaced as soon
as their devices were back lost records too.

**Cause.** Each check copied one page, by radio, and a busy device made no checks. The first check after a loss came up to 7.5 s
later.

**Fix.** A check goes through all pages, eight at a time over the hosts' network, whatever changes are in flight. A host on an
empty disk is sent the records at once.

**Test.** In `tests/durable`: `test_lost_copies.py`.

**Not taken.** The radio alone cannot do it: a page costs over 3 s of its budget. Agents have nothing else, so theirs go one at a
time.
