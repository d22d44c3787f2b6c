# Two processes with one number

**Problem.** Freeze host 0, start its successor at a new port, and wake the old one. A peer followed whichever process had last asked for a
ticket, so the grid turned back to the twin, and the successor never called again, since it held a ticket. For the same reason a moved host
was lost when the grid restarted with the old address list. The tests had hidden both behind a relay with a fixed address.

These options were weighed by argument; only the last was built.

| option | verdict |
|---|---|
| Follow the later start, by the clock | A host's clock may be an hour off. |
| A count of starts on disk | The successor's disk may be empty, or a copy of the twin's. |
| Each peer lists the processes that it has seen, and follows the newest | A restarted grid has forgotten the list. A twin that then wakes looks newest, the successor is told to go, the twin finds itself fenced, and both exit. |
| Measure both, and let the epochs decide | Right, but every peer would need two channels for one number. |
| **A process with no ticket takes the place; one that has had a ticket waits until the place has been silent for 1 s** | Chosen. It needs nothing stored and no new field: a first greeting already has ticket 0. |

The loser is told so, and exits once the grid has kept telling it for 2.5 s. It does not exit at the first word, because the grid can be wrong: if
the successor was stalled, the twin gets the place. It then sees its epochs taken and exits, and the successor is back within about 1.5 s. The
inverter's epoch stays the only authority, and the wire decides only who gets to ask it.

Every host now greets a peer that has been silent for a second. That finds a restarted grid or peer that has an old address list.

I thought that enough, and the independent check showed otherwise. Two hosts that had both moved greeted each other's dead ports, and a zone stayed in two
halves with nothing logged. A host now asks a grid process and one other peer where they hear a missing one. The answer is only tried, and the address changes once the
peer proves itself there: what a third process sees, such as a loopback address, may be wrong from here.

At first I told the two apart by address. Behind one gateway they share it, and both get the grid's datagrams: the twin offered the grid its own ticket, and they swapped places
for half a minute. A process is now known by its serial numbers, which start at random, and an offer names its maker in two fields that were unused.

That fight showed two faults in the first command of an epoch. It was guarded only when first *sent*, so after a loss the second could ramp from the set-point and not
from the output. And a controller that wanted a whole step down found no command at all while its output lagged by a hair, so it let its last one expire.

## Old readings

A woken twin first reads its backlog, and those measurements look new. So a reading counts as current only if the host has stepped within
the last second, and has kept stepping for 0.3 s since any gap. I first meant to work out a measurement's age from its tick. But a restarted
grid resumes at the tick where it stopped, so every later reading would have seemed as old as the outage.

The 0.3 s was a guess at how long a backlog takes to read, and on a busy machine it was too short. A full socket keeps its oldest datagrams, so a host
that had been frozen for 3 s stepped on a tick from the start of the freeze, and showed it as current. That probably also explains two commands that pushed
away from 1.0 pu: the next step saw little time pass, while the radio's log saw 3 s of silence. I did not reproduce those.

| option | verdict |
|---|---|
| A longer doubt | The same guess, and the host would still command from the backlog. |
| The kernel's time of arrival | Exact, but not given by every kernel and sandbox. |
| **A datagram came after the host last found that socket empty** | Chosen. It is a bound and no guess. What may be over 1 s old is dropped, which costs a thawed host at most one tick. |
