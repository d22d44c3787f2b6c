# A witness voted before it had caught up

## How it showed
With four boxes, a cut was on two of three witnesses. After a power cut the owner and one holder had empty disks. That holder and the witness that had
missed the cut made a majority, and the owner started without the cut, under an epoch that it had used before.

## Cause
Every start of an *owner* distrusted its disk, but a *witness* answered from whatever it found. Majorities meet only if their members remember.
The schedules gave bad disks to one box alone, so they never tried it.

## Fix
Each answer names the witness's start, and says whether it is blank, unproven or caught up (`witnesses.py`). A poll counts only those that know
(`polls.py`), and the owner admits and briefs each new start (`briefing.py`). [The manual](../../docs/durability.md#on-agents) has the rule.

| option | |
|---|---|
| Leave out only witnesses with no copy | An old disk has a copy, and loses the cut just the same. |
| Count no witness that has not caught up | After a power cut nobody has, so one dead box would stop its whole neighborhood. |
| **Take one unproven disk to be old, and let all neighbors together always suffice** | Costs one more answer where the number of neighbors is odd. |

The price is highest with three neighbors, one of them down: a plain restart of another cannot be told from an old disk that has forgotten a twin.
A first start cannot be told from the loss of two disks, so it needs every neighbor.

Tests: `tests/durable/test_witnesses.py`, and `WitnessSchedule`.

## What failed on the way
- Copies to a witness that was not yet admitted used up the radio's budget, and starved the very poll that would admit it (seed 499). Polls may now overdraw it.
- A thawed twin still called itself a caught-up witness, and gave a neighbor its old record (seed 58). While it doubts its own epoch it now says so.
  One that ran on in an island has no doubt (seed 254), so a box with no other witness waits until that one has confirmed its epoch.
- A start admitted an empty witness, lost the only holder before the fetch, and then trusted that witness in its next claim (seed 30039). An admission now ends with a claim that came to nothing.
- A box that its witness had just refused said for a tick that it was forgotten (seed 20193).
- The schedules' stand-in driver wrote a hand-back that changed nothing, which the real one does not (seed 10790).
- A start waited 30 s for neighbors that could not admit it. It now waits 5 s for a briefing to begin.
