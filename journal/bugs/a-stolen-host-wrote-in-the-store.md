# A stolen host's items outlasted its revocation

**Problem.** Since the store, any host of a cell could put three kinds of unsigned item in it. A false home note freed a moved device from an inherited pause. A false leap prolonged a zone's timed orders for years, or displaced the true leaps and so cut them short. Both stayed after the revocation. 0.3.0 had neither.

| option | verdict |
|---|---|
| Take an item only straight from its author, over their link | A host on an empty disk gets its own notes from others |
| Believe two hosts that agree | It still needs to know who said it |
| Refuse a leap that lies in the future | Hosts would admit different items, and never catch up with each other |
| One key for all authors, with a signature | The thief's higher stamp displaces the true item, which is then gone |
| **A shelf for each host, and its signature on what it puts there** | Taken: `control/facts/statements.py` |

- A device takes its home from its own host's word alone, so a thief never moves it. After a handover the new host states it again.
- A host states only the leaps that it has seen, or it would pass a thief's off as its own. The leaps of all hosts that are not revoked are joined, so a thief can only prolong, and only until it is revoked.
- The credential's serial number leads the stamp, so that a replacement outranks the thief.
- Void items stay in the store, and are passed over when read. To drop them, all hosts would have to learn of a revocation at the same moment.

**Switch states are still unsigned.** I had a recount designed, from signed states at first hand. But a drained host is revoked as a matter of routine, and a true state that a switch had reported only to one of its controllers would then be taken back. That is a wrong result with no thief.
Nor is it worse than in 0.3.0, as I had thought. By its `PeerLink.deliver`, any host of the fleet could send any other a radio letter in any device's name. That is from reading, and was not tried.

**Tests.** `keys/test_false_statements.py`.
