# Buses left out of band beside member regulators

Of 160 generated feeders with members (seeds 470000 to 470159), 11 broke a promise: 5 voltage, 1 harm.

| how it showed | cause | fix | test |
|---|---|---|---|
| A bus crossed its limit every 3 s, so its spell never ended (407015, 470111, 470118, 470123). | The zone waits for the taps, so a device pushes alone. It let go at the first slack, faster and faster, and on a weak feeder that put it out again. | One that is pressed again within 3 s of letting go keeps 0.003 pu. | `test_campaign_causes.py`, `test_corridor_droop.py` |
| Customers between two regulators stayed out for good (407031). | Their phase had no device, and the first regulator's own terminals told too little, so it kept its own control. | The members that stand in such a section read it. Each customer belongs to the one whose voltage differs from its own most steadily. | `test_runs.py` |
| Far customers were dragged to 0.936 pu just after a start (470139). | The regulators held still for 7 s until they were briefed. Devices in band went on following the push while others in their section were out. | A regulator steps for a customer who is out after 2 s. Devices stop following while their section is out. | `test_runs.py`, `test_drag.py` |
| On the IEEE 8500, with a quarter of the hosts killed every 3 s, buses stayed out for up to 24 s. | Each start took the lease, which restarted the regulator's own delay, and died before it could step. | It takes no lease until it may step. | `test_runs.py` |

**Counts.** On 120 of those seeds, which guided the first three fixes: voltage 4 -> 0, harm 1 -> 0, fairness 6 -> 5.
On 75 fresh seeds from 470200 the fixes showed no gain: voltage 2 -> 2, harm 1 -> 1, fairness 1 -> 3 (470204 and 470262, not traced), and bus-seconds 2,546 -> 2,506. Runs that passed the naive rate of messages went from 12 to 3.

**Wrong guess.** That the regulators in series were fighting in 407015. They were not: the inverters rang.

**What failed.** Keeping slack on every feeder: beside own regulators it broke voltage and fairness in a weak zone, and it disturbed deep spills in plain zones. It now applies beside members only.

**Still open.**
- 407031 is out for 19 s, not for good. Its regulator takes a step each 5 s and is cut off in mid-ramp, and no inverter is asked to help customers whom only a switch sees.
- One real-time drill of those kills did harm 45 s after the last one (0.939 pu). Its record shows a conflict in one phase that outlived its cause: the low side's need faded first, and the high side's then landed faster than the taps could follow. Seven simulations of the same kills did not repeat it.
- 470214 sags to 0.87 pu at once. The last regulator takes a step each 5 s, and the one above covers for it only after 12 s.
- In 470206 the source holds customers above every regulator high, and the zone swings in its reserve for them.
- 470260, with a biased sensor and a flapping cut, spills 8% for nobody, as it did before. It has not been traced.
- 470111 is unfair: its section is as wide as the band, and one device holds the high end alone.
