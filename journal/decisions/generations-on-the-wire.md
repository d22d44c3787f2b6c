# A generation number settles which machine is the replacement

**Problem.** Peers guessed which of two starts was the later from who had never held a ticket. A machine that had restarted without its network ended its own replacement. Of two machines, a woken one could win the other back after that had lost its disk, and the replacement left with its changes. Only the operator knows which is meant.

**Decision.** `--generation N` at a replacement. Each greeting and offer names it. A peer keeps the highest on disk, voids its tickets when that rises, and tells any lower one, which exits. That a generation has existed stays true, so such a word needs no freshness. A process also keeps its own, so a restart without the option is not ended by its own past.

| where the number goes | why |
|---|---|
| every header | No: a new wire format, and fewer rows in each datagram. |
| the top of the serial number | No: only 22 of its bits tell processes apart as it is. |
| the body of greetings and offers, empty for 0 | Chosen: without a replacement no byte changes. Only a greeting may then open a ticket, or a lost one would let the replaced machine in. |

The number decides who is heard, and no quorum. Epochs and the ledger still keep changes safe.

**A case that needed more.** If every peer has forgotten the replacement while it was frozen, the replaced machine runs and takes later epochs. When the replacement wakes, the other exits, and those epochs fence the replacement too. So a process above generation 0 that is fenced while nobody else holds its place exits with 1, to be started again.

**Left.** Of two machines, the replaced one runs without the replacement's changes while that is down and the other's disk is lost: no disk that is up has them. Two starts of one generation are told apart as before.

**Tests.** `tests/cluster/test_twins.py`, and with real processes `test_generations.py`.
