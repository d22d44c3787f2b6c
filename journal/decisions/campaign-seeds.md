# Causes of breaches in the campaign

`tests/control/test_causes.py` has a seed for each cause, mended or open. [The campaign](../../docs/campaign.md#results) has the counts.

| mended | how |
|---|---|
| A spill outlasts its need | see below |
| All drop their curve for a stale plan when a silence ends | The curve becomes a push that eases, and the opposed side is reset. |
| The high side's vars hold a spent low side down | It spills in their place. |
| News of an overload crosses a wide zone too late | Each device reckons the far end's sag from its own. |
| A drift counts for less while the zone starts, or outruns the batteries' guard | A start is no unplanned move; more guard. |
| Beside own taps: a fixed guard ratchets them, a slow sag outruns it, the vars go with a spill | The guard yields, is wider on the low side, and stays for the vars. |

## Spills

The campaign seldom needs a deep spill, and hid how common this was. Of 60 single zones that needed 15 to 90% spilled and were then relieved, 18 did harm: 11 of the 36 with a true swing.
A spill went by shares of 30%, a horizon apart. Now a needless one is planned away in one step, and taken back at once if that would come too late. That leaves 9, and 3 of the 36, all in zones of 500. Unfair runs rose from 6 to 8.

| also tried | result |
|---|---|
| Take it back at the last moment, whatever came before | No harm with a true swing, but a zone with half the swing rang every 16 s. |
| A whole crossing of notice, to stay fair | No fairer, and new breaches of harm and voltage. |
| Distrust the swing whenever a bus is out after a fall of the ratio | Every start set that off. |

## Beside own regulators

| not taken | why |
|---|---|
| Give up later; let a bus that a tap has put out wait for the plan | With the rest, 24 broken of 150 became 17. But bus-seconds rose by 9%, and with real hardware voltage broke in 4 of 60, not 2. Voltage comes first. |
| Aim no further in than the taps leave a bus; yield the guard from a ratio of 0 | J1's noon was unfair in three seeds of three. |

## Conflicts and wards

[Caps](../bugs/conflict-ends.md) close a false conflict. One seed with them was a guardian that spilled for a ward beyond a cut, as it had without caps, and so a ward's high margin now counts on no other device's help.
On 400 seeds with a dead host, that took harm from 3 to 1, and voltage from 16 to 17.

Later causes have files of their own: [spills](../bugs/spill-outlasts-its-need.md), [drifts](../bugs/drift-outruns-the-plan.md), [wards](../bugs/ward-only-seems-gone.md), [low buses in a conflict](margins-in-a-conflict.md) and [small islands](../bugs/small-island-falls-back.md).

## Paired counts

Before the caps and the ward's margin, against the rule of 00ae572, under one audit. Each cell is before, then after.

| family | first seed | N | broken | voltage | fairness | fallback | harm |
|---|---|---|---|---|---|---|---|
| `brief` without big zones | 400000 | 600 | 18, 15 | 4, 2 | 15, 13 | 0, 0 | 0, 0 |
| the same, with a silent zone | 408000 | 200 | 5, 2 | 1, 0 | 3, 1 | 0, 0 | 1, 1 |
| `hardware` without big zones | 404000 | 200 | 35, 18 | 11, 8 | 29, 14 | 0, 0 | 1, 1 |
| `feeders`, own regulators | 405000 | 240 | 51, 51 | 11, 11 | 48, 49 | 6, 3 | 4, 2 |
| `feeders+hardware`, own regulators | 406000 | 100 | 33, 24 | 5, 5 | 32, 23 | 4, 3 | 3, 3 |
| `feeders`, members | 407000 | 60 | 6, 5 | 2, 2 | 4, 4 | 1, 0 | 1, 1 |

After [the later causes](#conflicts-and-wards), against the rule of 73b29c0. These seeds guided the changes, and the last two rows precede some of them.

| family | first seed | N | broken | voltage | fairness | harm |
|---|---|---|---|---|---|---|
| `brief` with opposed branches, no big zones | 452000 | 200 | 9, 7 | 6, 3 | 3, 4 | 0, 0 |
| `brief` with a dead host, no big zones | 455000 | 150 | 14, 7 | 7, 5 | 3, 2 | 4, 2 |
| `brief`, big zones only | 454000 | 50 | 4, 4 | 1, 1 | 3, 3 | 0, 0 |
| `hardware` without big zones | 456000 | 100 | 7, 7 | 2, 1 | 5, 6 | 1, 1 |

The rule of e25dcca against that of 73b29c0 on 800 fresh seeds of `brief` from 460000: 16 broken against 21, with 7 mended and 2 new (p = 0.18).
That of 7f72f2b against 00ae572 on 150 `feeders` with own regulators from 430000: 28 and 28.

## Breaches on the published seeds

The campaign from 900000 found these. No fix was tried, since a change would have made those seeds no longer fresh.

| seeds | what the record shows | pinned in `tests/control` |
|---|---|---|
| 900088, 900103, 900361, 900364, 900371, 900463, 900675, 900756 | High and low branches, and unfair in or after their split. Six are under a cut. | as other seeds, in `test_causes.py` |
| 900514 | A zone that takes 26 s to cross rests at a ratio of -1.13 after a sun step, with its highest device at 1.047 pu. | `test_open_seeds.py` |
| 900504 | In a conflict, some devices stay at -1.13 while none reads over 1.042 pu. | the same |
| 900279 | News takes 55 s to cross, and the low branch goes out again as the middle of the zone goes to -1. | the same |
| 900014 | An island of eight is unfair for one tick as it passes -1. | the same |
| 900308 | 40 s after a reversal a bus drifts to 0.951 pu, and the zone splits though no device reads over 1.023. | the same |
| `feeders` 900039, 900114, 900135, 900140 | Needless spills of 8 to 44%. Not traced. | `test_open_on_feeders.py` |
| `feeders` 900148 | Late by 1.4 s, with an underrated swing. Not traced. | the same |

The other `feeders` that broke were sorted by their traits alone: 900087 spills with an overrated swing, 900069 and 900070 are out too often behind a high set-point, and 26 are only unfair.
With real meters, seed 104 of the IEEE 8500's noon with members is unfair for six ticks, 32 s after the step. It is pinned in `tests/members/test_limits.py`, and was not traced.

**Five seeds whose family was not noted.** 720004, 720237, 731014, 731016 and 790004 were run in all five families, the feeders with both kinds of regulator, and with no forced trait. The first three keep every promise.
790004 stays split under a cut in `balanced` and `hardware`, which is known. In `balanced` 731016, on a radio with bursts, a part of the zone follows a planned rise 3 s late. That is in `test_open_seeds.py`.

## Next

Splits under cuts, reversals in zones of thousands, and phases that ring in the reserve (feeder 111063).
