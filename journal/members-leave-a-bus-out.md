# Buses left out of band beside member regulators

Of 160 generated feeders with members (seeds 470000 to 470159), 11 broke a promise: 5 voltage, 1 harm.

| how it showed | cause | fix | test |
|---|---|---|---|
| A bus crossed its limit every 3 s, so its spell never ended (407015, 470111, 470118, 470123). | The zone waits for the taps, so a device pushes alone. It let go at the first slack, faster and faster, and on a weak feeder that put it out again. | One that is pressed again within 3 s of letting go keeps 0.003 pu. | `test_campaign_causes.py`, `test_corridor_droop.py` |
| Customers between two regulators stayed out for good (407031). | Their phase had no device, and the first regulator's own terminals told too little, so it kept its own control. | The members that stand in such a section read it. Each customer belongs to the one whose voltage differs from its own most steadily. | `test_runs.py` |
| Far customers were dragged to 0.936 pu just after a start (470139). | The regulators held still for 7 s until they were briefed. Devices in band went on following the push while others in their section were out. | A regulator steps for a customer who is out after 2 s. Devices stop following while their section is out. | `test_runs.py`, `test_drag.py` |
| On the IEEE 8500, with a quarter of the hosts killed every 3 s, buses stayed out for up to 24 s. | Each start took the lease, which restarted the regulator's own delay, and died before it could step. | It takes no lease until it may step. | `test_runs.py` |

**Counts.** On 120 of those seeds, which guided the first three fixes: voltage 4 -> 0, harm 1 -> 0, fairness 6 -> 5.
On 75 fresh seeds from 470200 the fixes showed no gain: voltage 2 -> 2, harm 1 -> 1, fairness 1 -> 3 (470204 and 470262, below), and bus-seconds 2,546 -> 2,506. Runs that passed the naive rate of messages went from 12 to 3.

**Wrong guess.** That the regulators in series were fighting in 407015. They were not: the inverters rang.

**What failed.** Keeping slack on every feeder: beside own regulators it broke voltage and fairness in a weak zone, and it disturbed deep spills in plain zones. It now applies beside members only.

## A second round

| how it showed | cause | fix | test |
|---|---|---|---|
| A real-time drill of those kills did harm 45 s after the last one (0.939 pu). | The high side's need was stale, and the low side's objection held it back. An objection lapses at once, so the need landed within one slot, at three times the pace that taps can follow. Only claims were paced, not their outcome. | Every lane defers the part of a planned rise that is too quick. All reckon it from the same plan, so that is fair. | `test_pace.py` |
| Three regulators in series stepped within 0.3 s, and put a bus at 1.055 pu (470262). | All had begun to wait for the same section at the same time, and each saw room for one step. | The nearest covers first. | `test_campaign_causes.py` |
| Customers behind a slow regulator stayed out while the one above was idle (407031, 470214). | It covered after 12 s, and the promise allows 10. | It covers after 3 s for a customer who is out. | `test_pace.py` |

Seven simulations of the kills did not repeat the drill. Putting the plan that its record implies into the controllers did: 0.937 pu, and 0.952 with the fix. The need is still stale, and costs vars until it fades.

**Counts.** On 49 fresh seeds from 500000, before and after alike: voltage 0, harm 1, fairness 5, on the same seeds. Bus-seconds went from 1,857 to 1,792.

**What failed.** Covering only for a customer who is over a step out left the last step to the slow regulator. Covering after 2 s cost a fifth more steps on three seeds, and gained nothing. Without asking for a lately renewed lease, it fought a regulator that had gone back to its own setting.

## A lone sensor that lies

A section's only device read 0.1 pu high, nobody could bear it out, and its regulator tapped customers out of band.
The regulator now holds such a reading against its own output. Beyond three times the modelled drop or rise, the capacitors' steps and 0.015 pu, it counts the section as unmeasured and goes back to its own control.
To clip the reading would be wrong if the regulator's own sensor were the bad one. A smaller bias is still believed. Test: `test_limits.py`.

**Still open.**
- 407031 is out for 10.7 s. Its regulator takes a step each 5 s and is cut off in mid-ramp, and no inverter is asked to help customers whom only a switch sees.
- 470214 sags to 0.81 pu at once, and one customer is still 0.0001 pu out after 10 s.
- In 470206 the source holds customers above every regulator high, and the zone swings in its reserve for them.
- In 470260 a sensor starts to read 0.013 pu high, which puts it at the limit and 0.006 pu above the next. The zone spills 8% for it. A real load could do just that, and the promises would then demand that spill.
- 470111 is unfair: its section is as wide as the band, and one device holds the high end alone.
- In 470204 the radio loses 40% of the frames and takes up to 1 s a hop. A device follows a fading need that its zone has renewed, and is unfair for 2 s.
- In 500043, control pushes a customer to 0.937 pu 1.5 s after the start. One phase starts at 1.13 pu, and the whole zone's push for it drags the others down before any tap can move. No fix was tried.
- `test_limits.py` has two kinds of section that a regulator cannot see, and a quick rise of load.
