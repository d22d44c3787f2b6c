# Deep conflicts: harm as a cut heals, and trades that stop short

| how it showed | cause | fix |
|---|---|---|
| A bus went to 1.067 pu as a cut healed (516004). | The island's need for the whole reserve reached the high branch, whose lanes leaned to it before their own side had named a district. The island's old trade came with it. | A lane leans only as far as its own buses could bear. A trade counts only once it is raised again. |
| A low bus was over 0.005 pu from the best dispatch (311830). | Devices near the fork absorbed vars for a far roof that they hardly move, and traded only part of them. The trade also came 3 s after the low side was spent. | They go over to the low side while they have room (`leaning.py`), all in between trade in full, and a deep trade starts sooner. |
| Two high buses were out by turns (602298). | The zone leaned to the one that was named, which put the other out. | A district that is named again counts for a minute (`sway.py`). |
| A high bus was out for half of the time (497232). | Its neighbors on the dark branch did not bear it out, so it spilled alone, and its droop rang. | In a conflict, droop that rings keeps 0.003 pu of slack. |
| An island traded 16% of its sun for a bus that was in band (516018). | Once begun, a trade rose until that bus was 0.001 pu inside. | It rises only for a bus at the limit. |
| An island spilled 90% for a ward on the dark branch (602166), and another claimed its reserve for one on the sunny branch (516018). | A guardian takes its own weather for its ward's. | A ward that last read far better than its guardian is not covered. |
| Sun was spilled for an unmetered bus that was in band (516041, 455055). | The margin counted on a dead housemate, which lowers the lane's own bus more than that one. | The housemate is the lane's high ward. While it is silent, its help is taken out. |
| A zone leaned away from its neediest low bus for 6 s (493009). | Two lanes held the same cap. The one with room lowered it and took the district's name over before the other had outbid it. | It takes the name only after a crossing. |
| With other draws of the radio, 311830 still failed. | A ward's margin counted the guardian's command before any voltage showed it. | It counts what the inverter has done by now. |
| A zone that spilled from its start and then lost a third was late. | A dead ward's spell counted from the last shock, and there was none. | The start counts as one. |

Tests: `test_deep_conflicts.py`, `test_causes.py`, `test_open_breaches.py` and `test_wards.py`. Of six draws of the radio, 311830 failed in all and 516004 in three. Now none does.

## Paired counts

Each cell is before, then after, under one audit. The first row guided the changes. The first four are against de81874 and precede the last small changes, which 603088, 603400 and 604134 led to.

| `brief`, small zones | from | N | broken | harm | voltage | fairness | kWh curtailed |
|---|---|---|---|---|---|---|---|
| opposed branches, with a spell or a spill | 602000 | 123 | 14, 9 | 2, 0 | 9, 4 | 5, 5 | 8.9, 10.5 |
| opposed branches | 603000 | 196 | 6, 6 | 0, 0 | 3, 3 | 3, 3 | 13.8, 12.9 |
| opposed branches and a dead host | 604000 | 97 | 17, 12 | 4, 2 | 10, 8 | 6, 4 | 14.0, 11.2 |
| a dead host | 605000 | 146 | 4, 4 | 0, 0 | 4, 4 | 0, 0 | 4.1, 3.9 |

Against the commit before, and without the change to a ward's margin, 114 small zones of `hardware` with opposed branches and of `balanced` broke 10 and 10, and curtailed 11.1 and 9.2 kWh. One is mended. In the new one, 606070, a flapping cut makes guardians overclaim, and a low bus that had come back goes out again.
Of 20 `feeders` from 608000, the same 3 broke.

## Wrong guesses

| tried | result |
|---|---|
| Shift the power of lanes near the fork inside the trade | 311830 passed, but rang: margins and droop did not see the shift. |
| Ramp an old trade in, or wait for the other side's name | Each mended 516004 with its own radio alone. |
| Send lanes over only while the low need is exactly 2 | The need left 2 and came back every 24 s (602051). |
| Send any lane over that has room | Where the high bus is on the trunk, all move it alike, and it stayed out. |
| Let a lane at the lower edge lean low | The guardian of a hopeless pump began a trade, and homes went to 1.069 pu. |
| Count a returning district for every lane | A low branch leaned high for a minute, for a bus that had long had room (603088). |
| Keep a ringing droop's slack after the conflict | Unfair for as long as the push lasted (603400). |

## Still open

- **493009.** The substation's bus has no meter, and its guardian cannot tell a rising source from a falling load. To hold the inferred load still during the conflict took the harm only from 73 ticks to 66.
- **604134, 604240.** A ward that died before the branches parted was never heard in the new weather. A high one is taken to have its guardian's sun, and a low one with a touchy margin is not covered.
- **400418.** A cloud ends the conflict while a bus is overdue. The limit is then due at once, and the high side's cap takes 5 s to let go.
- **516018** is still unfair: its island holds a high ward that is only cut off, and the audit sees no conflict in the island.
- **310438.** The group of 525 has no conflict after the cut, but news takes 13.5 s to cross it. To be fair 30 s later, the split must close in the second exchange. It takes four.
  Earlier first caps took its unfair ticks from 211 to 93, and closing the whole split in one step with them to 142. Each side would have to know how much of its voltage is the other's push.
