# Causes of breaches in the campaign

`tests/control/test_causes.py` has a seed for each cause, mended or open. [The campaign](../docs/campaign.md#results) has the counts.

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

[Caps](conflict-ends.md) close a false conflict. One seed with them was a guardian that spilled for a ward beyond a cut, as it had without caps, and so a ward's high margin now counts on no other device's help.
On 400 seeds with a dead host, that took harm from 3 to 1, and voltage from 16 to 17.

Later causes have files of their own: [spills](spill-outlasts-its-need.md), [drifts](drift-outruns-the-plan.md), [wards](ward-only-seems-gone.md), [low buses in a conflict](margins-in-a-conflict.md) and [small islands](small-island-falls-back.md).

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

## Next

Splits under cuts, reversals in zones of thousands, and phases that ring in the reserve (feeder 111063).
