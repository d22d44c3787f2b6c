# Guardians: wards that only seem gone, and wards without one

| how it showed | cause | fix | test |
|---|---|---|---|
| A zone of ten spilled 11% for 30 s, for a ward that was in band (seed 450008). | Only the link between the two was down. | The guardian asks around, and a neighbor that hears the ward vouches for it. The name rides in place of the voltage, since the frame is full. | `test_causes.py` |
| Sun was spilled for good beside a retired device. | Its guardians reckoned with its sun, and a retired inverter gives none. | It says that it is retired. | `test_wards.py` |
| Low buses near dead devices went unseen (403016). | Their only living neighbor shared its bus with a battery, and so was no guardian. | Such a device guards the low side, where to overrate costs no sun. | `test_causes.py` |
| The same near a retired device (311830). | Its buses lay over 0.03 pu below every neighbor's, so nobody took it. | The low side has no such limit, and counts the help that the ward's unmetered buses lose. | They are seen now, but that seed still misses [the best dispatch](margins-in-a-conflict.md). |

To let every such device guard took an idle zone over its limit for messages. They now come last among a ward's four.

**Still open.** On the high side a dead device can have no guardian (455002), and a margin that counts on the dead can spill a little in vain (455055). A ward beyond a cut still looks dead.
With a third of Harrowmere's hosts dead at noon, the worst spell of ten seeds is 7.6 s. It was 5.0 s while high margins counted on other devices' help, which did harm.
