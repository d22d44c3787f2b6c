# Three boxes of four did not come back from a power cut

## How it showed
With one of four boxes dead, a power cut left the others waiting for it. So did a restart of one while the other two stalled for over 1 s. On 00ae572 they started.

## Cause
Two majorities of three witnesses may share only one, and after a start [any one may have an old disk](blank-witness-votes.md). So two were never enough.

## Fix
I had looked only for a better rule at the start, and there is none. But the living boxes can prepare: each leaves out a witness that has been silent for 2 s,
and seals that on the other two (`roll_call.py`). While a witness holds a seal, nothing is stored or granted without it. Of two sealed disks one is not old, so it knows everything.

It takes two steps each way. With one, a witness could hold a seal of which a later majority, made of the other two, knew nothing.

Costs, with three neighbors and 20% loss in virtual time: an idle box sends 5.3 small transmissions a second, where it sent 0.2; it answers 3.7 s after a restart, where it took 3.3 (medians of 15);
two writes on each of two disks when a box leaves, and two when it returns;
up to 3 s more for the first change after a death. While one is left out, it cannot stand in for another until all three have been heard together.

Tests: `tests/durable/test_four_boxes.py`, and `FourBoxSchedule`.

## What is left, and why no rule avoids it
A box that dies in the power cut itself, or in the seconds before, was never left out. Take box 0, with witnesses 1, 2 and 3, and two histories from the same moment.

| harmless | one old disk |
|---|---|
| The power fails. 0, 1 and 3 boot, and 2 never does. | 3 goes down. 0 is replaced, and the replacement stores a cut on 1 and 2. The power fails. The earlier 0 boots on its own disk, 1 on an old one, and 3. The replacement and 2 stay down. |

In both, 0, 1 and 3 have the same disks and send the same messages for ever, and a watched inverter was never written to. A rule that starts in the first loses the cut in the second.
To rule the second out, one dead box would have to stop every change. The same loss follows, with no twin, from restoring two boxes from backups.

A wait names its cause, and the loss would be silent, so it waits. The way out: take the dead box out of the others' `[neighbors]`, and restart them.
The wait is a strict expected failure, and a test shows the loss once the rule is relaxed.

The seal has a wait of its own, also an expected failure. If a second box goes away, or its disk fills up, while the first is away or within a second or so of its return, changes wait for that second box.
Its disk says that no change was made without it, and a later start may rely on that. No design avoids both waits: if changes went on, two backups and a power cut
would leave the three disks just as they are when the first box never came back. A test shows that loss. The same way out applies. Seed 1100998 met this at 40% loss. Calling a returning box more often did not mend it, and was taken out again.

Seed 2200051 met it at 20% loss: the link to a second box broke for good 1.1 s after the first was heard again.

So did seed 2100011, where the first box had never been away. At 40% loss, four calls in a row often went unanswered, so sound boxes were left out, and each time opened that window.
A box now calls at every tick for the last 0.8 s before it leaves one out. In 200 s of an idle street at that loss, that happened 4 times in place of 15, for 7.2 transmissions a second in place of 5.9.
The test is `test_a_box_is_seldom_left_out_for_mere_loss`.

## What failed on the way
- A new start was announced only by witnesses that were not left out. With two of them new, neither ever counted.
- The calls used up the radio's budget, which charged each for eight links, and starved the copies at 40% loss. With three neighbors it now charges for three.
- Beside a full disk, a box that had been left out never counted again. What was never sealed is now taken back at once.
