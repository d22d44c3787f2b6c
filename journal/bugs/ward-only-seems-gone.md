# Guardians: wards that only seem gone, and wards without one

| how it showed | cause | fix | test |
|---|---|---|---|
| A zone of ten spilled 11% for 30 s, for a ward that was in band (seed 450008). | Only the link between the two was down. | The guardian asks around, and a neighbor that hears the ward vouches for it. The name rides in place of the voltage, since the frame is full. | `test_causes.py` |
| Sun was spilled for good beside a retired device. | Its guardians reckoned with its sun, and a retired inverter gives none. | It says that it is retired. | `test_wards.py` |
| Low buses near dead devices went unseen (403016). | Their only living neighbor shared its bus with a battery, and so was no guardian. | Such a device guards the low side, where to overrate costs no sun. | `test_causes.py` |
| The same near a retired device (311830). | Its buses lay over 0.03 pu below every neighbor's, so nobody took it. | The low side has no such limit, and counts the help that the ward's unmetered buses lose. | They are seen now, but that seed still misses [the best dispatch](../decisions/margins-in-a-conflict.md). |
| With a third of Harrowmere's hosts dead at noon, a spell took 7.6 s, and in one draw of the field drill 11 s. | Droop brought a dead ward's bus in for a second and let go. That restarted the escalation, but not the deadline. | A guardian counts the spell from the shock. The two slowest seeds now take 5.4 and 5.1 s, and curtail 1 kWh more. | `test_wards.py` |

To let every such device guard took an idle zone over its limit for messages. They now come last among a ward's four.

**Still open.** On the high side a dead device can have no guardian (455002). [A margin that counted on a dead housemate](../decisions/deep-conflicts.md) is mended. A ward beyond a cut still looks dead.
An island of a wide zone spilled half a second too late (455061), until the changes for [wide zones](../decisions/wide-zones.md).

**Wrong guess.** The slow spells were put down to high margins that no longer count on other devices' help. To count on 0.002 pu of it changed nothing.
