# A host that had missed a leap, and heard no peer, commanded through a pause

**Found** by a tester, on ten real hosts in two cells.

**How it showed.** A pause of 40 s was acknowledged, and one host died. Its cell's clock then leapt by about 50 s. The host started again where it reached its grid process but no other host, and its four controllers commanded for the rest of the pause, in both of two runs. With its peers in reach they stayed paused.

**Cause.** Its store had the pause, and all that the inverters' digest named, so it was in no doubt. But only its peers knew of the leap, and by the ticks the pause had run out.

| option | why not |
|---|---|
| Keep to the inverter's restraints until a peer answers | Every timed order that really ends while a host is down would then outlast a partition |
| Count no time while the host was down | A limit that was given ahead would begin late after any restart in a partition |
| Let the grid process's word count for good | It takes its own suspension for a leap, and hosts that ran on would then differ from those that restarted |
| **Let its word count until the store has caught up** | |

**Fix.** A grid process saves its last 16 leaps, and tells them in a new kind of datagram: before each measurement to a host that is not answering, and once a second to the others. One that has never leapt sends and saves nothing new.
The same run now stays paused, also if the grid process restarts after the leap (one run each).

**Left open.** A grid process that shares its cell tells nothing, since its hosts may have had those ticks from the other one.

**Test.** `tests/orders/test_told_leaps.py`.
