# A stolen box could give a neighbor a false record

**Found by** the outside check of 0a5b6a60, S1 of its inventory. A made-up later version undid a cut at the neighbor's next start, for good.

**Cause.** A start took the newest version from any one witness.

**Fix.** A box's credential has a key that no rotation or reissue changes, and it seals each version with that. A start takes no record without the seal from a single witness, once it has seen one with it. That witness then counts as silent, which is always safe, so no quorum changed.

| option | why not |
|---|---|
| two witnesses for any version | a change would no longer outlast two lost disks |
| a signature with the box's badge | about 170 bytes on each change, whose summary must fit one letter |
| a new field | neighbors on 0a5b6a60 would not store it, so the first upgraded box could not start |
| all of `anchor_soc` | the estimate of the charge would jump for a tick at each change |

So the seal is the lowest 32 bits of that number. A thief has one guess at each start.

**Cost.** One HMAC for each change. A box that was lied to waits if it has too few other neighbors. A box of an earlier release gets the key with its next credential.

**Left open.** Until a box has sealed one record, nothing tells a false one from its own.

**Tests.** `tests/keys/test_false_records.py`.
