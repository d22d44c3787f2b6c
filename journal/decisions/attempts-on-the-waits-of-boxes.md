# Attempts on the waits of boxes, and on the upkeep of keys

Each of these was built and run, and stays open. The numbers are K-rows of the inventory of fdd8c023.

## A deaf box that restarts does no droop (K177)

A box that had heard nobody for 2 s acted on the record on its own disk. In a second version it first looked whether the inverter still had an agent's timers.
Four boxes in virtual time, three seeds for each cell. A breach is a write past an acknowledged change.

| its disk | nothing missed | a derating | a retirement | a release |
|---|---|---|---|---|
| current | droops | droops inside it | waits | waits |
| old, or of a box that was replaced | droops | 6 breaches of 6 | 6 of 6 | 6 of 6 |
| the same, with the look | droops | 6 of 6 | 6 of 6 | waits |

No command is safe under every record that the box may have missed, since a derating may be to 0, and a release forbids any write. So only the inverter could vouch for the disk.
Stored power limits would show a derating, and the real driver's timers a retirement. But a retirement is acknowledged while the inverter sleeps, and a pause leaves no trace in one that has its installer's curve.
A Fronius, the one make with no curve at all, has no stored limits either. That version was not built.

A third version acted only if the [note on its machine](a-witness-vouches-for-its-disk.md) vouched for its disk. Three seeds for each cell:

| its disk | nothing missed | a derating | a retirement | a release |
|---|---|---|---|---|
| current | droops | droops inside it | waits | waits |
| a backup from before its last start | waits | waits | waits | waits |
| its own last save, but it was replaced | droops | 3 breaches of 3 | 3 of 3 | 3 of 3 |

So the note rules out a backup, but not a replacement. `test_its_own_note_would_not_let_a_deaf_box_droop` has two histories in which the disk, the note and the model inverter are the same, and one has an acknowledged change.
No rule for the deaf box alone can therefore droop in one and keep the change in the other. The replacement would have to acknowledge later: either only once it has marked the inverter, or only after a lease that outlasts a restart. The first refuses changes while an inverter sleeps. The second delays every change after a boot, and does nothing for a box that boots. Neither was built.

The outside case `waits/island_restart_no_droop` keeps the installer's curve, and is still out of band for 57.7 of 60 s, with its derating held. With the standby curve it [was 0 s](standby-over-sunspec.md#results).

## Sixty boxes start on one channel (K88)

Seconds until they may act on `fsk150`, the median and the last, for two seeds:

| | seed 2 | seed 3 |
|---|---|---|
| as it is | 82, 211 | 87, 197 |
| no wait for the rest of the witnesses | 76, 214 | 86, 212 |
| a grant counts for 15 s | 78, 200 | 91, 204 |
| polls that admit a witness wait for claims | 66, 216 | 78, 207 |
| roll calls wait too | some had not settled after 300 s | |

Each box makes about 22 calls, of which 10 are its own claim and copy. The rest are for its neighbors' starts. Reordering them moves the median and not the last box, which waits for the air.

## A missed order comes by radio (K31)

Blind repeats of each answer were the one option [left untried](../bugs/pause-lapses.md#catching-up). Five missed orders on `noon:60`, 20 fresh seeds:

| repeats | slowest controller: mean | worst | letters |
|---|---|---|---|
| 0 | 4.5 s | 8.3 s | 219 |
| 1 | 3.9 | 5.4 | 279 |
| 2 | 3.9 | 5.4 | 339 |

One repeat cuts the tail, but misses the 3 s and takes 27% more letters on every channel. It was not kept.

## Agents on starved cores (K75)

64 agents were started on three cores, three times, after [the mend of their radio's budget](../bugs/polls-starved-changes.md). All had caught up 14 and 31 s after the first was ready.
The other start was looked at only once, after about 35 s, when 19 still waited. So the hang of 120 s was not seen, and is not shown to be gone.

## Waits that are proven (K64, K65, K76)

K64 is [mended where the neighbor's machine has not booted](a-witness-vouches-for-its-disk.md). Otherwise, passing tests show two histories with the same disks, of which one must wait: `test_nor_does_anything_tell_a_box_whose_command_has_lapsed_that_it_may_go_on`, `test_without_that_wait_a_cut_is_lost_to_two_backups` and `test_without_it_that_cut_is_lost`.
Beside a silent neighbor, a box on its own disk now answers after 2.6 to 4.1 s. Only one on an empty disk takes 9.5 to 9.9 s, as it lacks that neighbor's record.

Without that wait it answered after 5.5 s in place of 9.5. Then a box whose only witness it is was silent for 6.5 s, and lost its own disk as soon as the first answered. Both copies were lost in 5 of 5 seeds without the wait, and in 2 of 5 with it, where it ended just too soon. So the wait stays.

## Keys

| row | attempt | result |
|---|---|---|
| K83, a list that 0.2.0 has signed again | A name with the rotation's own serial number voids nothing | Its test passes, and a rival rotation renews a stolen host again |
| K53, a rotation that kept no names | Any such list counts as unaware | Its test passes, and five others fail, since rightful replacements are shut out |
| K58, secrets in a killed run's record | The run keeps them elsewhere, with links in the record | `keys` and `rotate-keys` work, and the record has no secret until a rotation. But fairvolt replaces no link in a folder, so by reading the next run there would be refused. The keys are those of a cluster that has ended |

K56 and K80 both need a list of revocations that is longer than one datagram, and that was not built. No better packing can mend K56. The list has 1,120 bytes. A random 4,000 of 11,400 machines take 1,424, and no code can take under 1,331. A perfect one would raise the limit only from about 2,000 machines to 2,600.
