# Learning real partitions from what was heard

**Problem.** The audit knew a real cut only if somebody wrote it into the record, with one time for the whole cut. On 1,000 machines the cut took
13 s to spread and the heal 17 s, and fairness was broken or kept by which times were written.

| source | verdict |
|---|---|
| Frames heard on each radio link | Rejected. A rule that stops talking would cut its own links, become groups of one, and be fair by definition. |
| A bit for each link in each device's report | Rejected. The report has no spare byte, so the datagram's format would change, for a fact that is the same for all links between two hosts. |
| A new heartbeat between hosts | Not needed. A host already greets any peer that has been quiet for a second. |
| **Each host reports the peers that it has not heard at all for 3 s** | Chosen. No rule can influence it. The record's placement turns host pairs into directed links. |

Two seconds would leave room for only two greetings. The cut is dated back to the last datagram, so waiting costs no accuracy.

**Measured.** The independent check's `twins` drill, on five host processes, cuts two hosts off at 62.0 s and another in their place at 76.0 s, and restarts
a host behind each cut. The hosts reported 62.0 and 76.0 s, and the first heal at 76.2 s. One record, audited three ways:

| the audit | time to fair | fair |
|---|---|---|
| knows nothing of the cuts | 13.1 s | 67.2% |
| is told of them by the drill | 15.9 s | 89.7% |
| learns them from the hosts | 7.3 s | 86.6% |

The drill's account is the coarser one: a second `partition` adds to the first in a scenario, while its relay had joined the first two hosts up again.

**What I missed.** A host that restarts behind a cut misses nobody at first, which read as a heal of 2 s. Its next report says that it has never heard
those hosts, and that now cancels the heal.

**Silence.** The other way to hide was the excuse for a device that has heard nothing for 2 s. On any radio worse than the reference it had no limit, so a rule
that fell silent was never unfair. It now needs a neighbor to have sent something in the last 10 s. `ieee1547` is reported as unfair, not as too often silent.

## A second look, with several grid processes

**Three quarters of the reports never reached the audit.** A host reports to its first grid process, and the documented merge of records copied `devices.parquet/` and
`signals/`, not `hearing.jsonl`. Every test had one grid process or one folder. With four on separate machines, the audit would have blamed the rule for the islands of three.

| mend | verdict |
|---|---|
| Add a line to the manual | Rejected. Whoever follows the old one gets a wrong verdict, with no sign of it. |
| A command that merges records | Rejected for the same reason, and it is one more command. |
| Every host reports to process 0 | Rejected. That one would need a socket for each host of the whole cluster. |
| **Later processes write their reports inside `signals/`** | Chosen. The old procedure carries them. Each tick's lag is a signal for the same reason. |

**The false heal could still happen.** It was cancelled only if the later report dated the silence at or before the heal, to the tick, and one time came from the
host's clock and the other from the grid's. A host now counts a peer that it has never heard as unheard at once. The audit drops cuts under 3 s, so the
greetings after a start are none, and it keeps the cancelling for records of b27fd7b.

**Checks.** Harrowmere on 996 simulated hosts under `corridor` at 31d1828, with the faults of the drill `cloud-and-step`: told of the cuts by events, the audit counted 84 unfair group-ticks and 197 voltage breaches.
With the events removed and reports written as the hosts would, it counted the same. With each host's cut and heal at a random time within 30 s, the listed breaches of fairness
were all in islands of at most 21 devices, and none in a group that was growing back together.

On ten machines with two grid processes, a cut was made in three stages over 30 s, one of them one-way, and healed likewise. One machine was missing throughout and one lost power.
The hosts dated every stage, 15 s apart as made. At edad6de the audit found a longest spell of 47.9 s, and 47.2 s in `simulate` with the same faults as events;
both broke voltage, fairness and harm, with three of eight hosts dead or cut off at the step.

**Limits.** A host that dies within 3 s of a cut has not reported it; the other side has. A cut of under 3 s is taken for loss. The dashboard's running audit does not read these reports; the verdict at the end does.
