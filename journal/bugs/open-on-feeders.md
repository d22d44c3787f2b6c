# Open breaches on imported feeders

`tests/control/test_open_on_feeders.py` has an expected failure for each run of the table, all with own regulators. The dead far end is [told elsewhere](spills-beside-own-taps.md).

| run | how it shows | what is known |
|---|---|---|
| 733021, silent | After the source rises by 0.019 pu, three roofs spill 36 to 88% of their sun needlessly. | New since de81874. So small a step no longer counts as weather (19e5271), and a push keeps its overshoot (4af4b67). It passes with both undone, and not with one. Both stay for [what they mend](silent-spills.md). |
| 733061, silent IEEE 34 | With the source at 1.06 pu, one roof spends its reserve on a bus that the source holds. | As on de81874 with a rise to that source. 733062 and 733063 broke the same way, and are mended. Not traced. |
| `feeders` 640149 | A needless spill of 49% after the source steps. | A feeble lane beside the source claims it for an unmetered bus, and lets go too slowly. |
| `feeders+hardware` 642020 | A customer is at 0.9399 pu for four ticks, and would be at 1.004 without control. | Not traced. |
| `feeders` 640072 | A customer is out too often, by 0.004 pu. | Not traced. |
| ckt7 700005, load 0.75 | A customer goes from 0.953 to 0.940 pu at 2.2 s. Four batteries are short of their limit at 10 s. | Not traced. |

733022 and 733024 fail as 733021 does, under a source of 1.07 pu. A weak silent roof must be at its limit if its bus is out under a usual source, and must spill nothing if a high source holds it. Its own voltage does not tell which.
Less slack for small spills took 733021 from three roofs to one, but 60 such feeders from 5 to 6 in voltage and from 7 to 10 in fallback.

No fix was tried for the others. In `feeders` 640062, 640115, 640130, 640147, 640154 and 641097 voltage is broken too, by rules that other expected failures break.

**A lone sensor that tells the truth.** Since 54d7b06 a member regulator doubts its section's only sensor beyond three times the usual drop. A customer at four times its peak load
then stays at 0.942 pu, where de81874 had it back in 9.0 s. At 3.5 times it takes 12.1 s for 4.8, and at 3 times nothing changes. The audit says "short of capacity".
The doubt stays, since a biased sensor did harm without it. The regulator's own current might tell the two apart; that was not tried. The expected failure is in `tests/members/test_limits.py`.

**Fair too late beside members.** `feeders` 730029 with members was unfair for 1.4 s, on a lossy radio with a silent zone. It passes now, but [the cause stays](members-leave-a-bus-out.md#still-open-and-what-failed).
