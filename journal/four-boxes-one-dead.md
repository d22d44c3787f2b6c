# Three boxes of four do not come back from a power cut

With one of four boxes dead, a power cut leaves the others waiting for it. On 00ae572 they started. It is the price of
[counting only witnesses that know](blank-witness-votes.md), and it stays.

## Why no rule avoids it
Take box 0, with witnesses 1, 2 and 3, and two histories from the same moment.

| harmless | one old disk |
|---|---|
| 2 dies. The power fails. 0, 1 and 3 boot. | 0 is replaced. The replacement stores a cut on 1 and 2, out of reach of 3. The power fails. The earlier 0 boots on its own disk, 1 on an old one, and 3. The replacement and 2 stay down. |

In both, 0, 1 and 3 have the same disks and send the same messages. A rule that starts in the first loses the cut in the second, and reuses an epoch.
To rule the second out, a change would have to reach every witness, and then one dead box would stop every change.

## The option that was weighed
Let the box's own disk stand in for the one old witness. That starts in both histories. It is right if no replaced box ever boots again and only one disk is ever old, so
the proof rests on counting a replaced box as a fault of its own and not as the one old disk. The same loss also follows, with no twin, from restoring two boxes from
backups. A wait names its cause and an operator can end it; the loss would be silent.

## It needs no power cut
In one run of `agents-blank-witnesses` on overloaded cores, one box was dead and a second restarting when the other two stalled for over 1 s. Each then had to confirm its epoch,
and could not count the restarted box. All three waited until the fourth was back. Nothing was lost.

## The way out
Take the dead box out of the others' `[neighbors]`, and restart them. Each starts as soon as its own file is changed.

Tests, in `tests/durable/test_replaced_boxes.py`: the stall as a strict expected failure; the way out; and the second history, which loses the cut once the rule is relaxed.
