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
