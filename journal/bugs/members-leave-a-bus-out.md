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

## A third round

The campaign or a test of a limit had found each of these, but for the last, which turned up in the twin of 470260 below.

| how it showed | cause | fix | test |
|---|---|---|---|
| 470214 was out for 10.1 s. | Its zone counted on the taps for 8 s, although they needed 13 s more. | In a narrow zone it stops counting on them after 4 s, if they cannot make it: 8.4 s. | `test_campaign_causes.py` |
| 470206 swung in its reserve every 25 s. | With half the true swing, the vars alone seemed enough, so 0.2 of the spill went at once. | A bus that goes out as a spill ends allows for three times its swing for 10 minutes. | the same |
| One roof spilled 7% more than its zone, for good. | The slack that ends ringing, 0.003 pu, is more than a spilling zone ever leaves. | In a spill that slack ends after 18 s. | `test_lasting_push.py` |

**Counts**, with [the fix for past peaks](taps-answer-a-past-peak.md), on 200 seeds from 830000, of which about a dozen guided it. Voltage 3 -> 2, harm 1 -> 1, fairness 11 -> 11, and no seed is new.
Bus-seconds went from 11,591 to 11,134, and the kvarh and messages stayed the same. The last fix then still applied outside spills too, and the two that were undone were still in.
On 40 fresh seeds of `feeders+hardware` from 840000 the same six broke, one of them by one more rule of voltage.

## Two fixes that were undone

Both were in 77ed77f. A test that tried to break them found that each tapped customers out of band for good, who had been in band before. `test_limits.py` now has both cases, and the old faults as expected failures.

**Standby settings for a section with no device, or a lone sensor.** They held a long section that had fallen to 0.889 pu, and held a slow rise of a lone customer's load.
But the six corners scale every load alike, and a ganged control senses one phase. As that phase unloaded, its compensation tapped the others down to 0.940 pu, where the own settings left 0.966. With no device, that control is always in charge.
They were also credited with taking 407031 from 10.7 s to 8.3 s, but it keeps that without them.
Corners with unequal loads have not been tried. A section with devices whose own settings are unfit still gets such compensation, for when its controller is lost.

**A jolt at the source side bore out a lone sensor**, by four times as much. That brought a customer at four times its peak load back in 9.0 s.
The wrong guess was that such a jolt is the section's own load. A step of the source looks the same, and a sensor that began to lie within 2 s of one was believed from then on: 1.072 pu in place of 1.022.
A credit that fades would still tap for the lie while it lasted, and has not been tried.
As before the credit, a lie of 0.15 pu upward after a rise of the source spills 0.8 kWh needlessly. That was not traced.

## Still open, and what failed

**500043** starts with one phase at 1.13 pu above ganged regulators, and half the true swing. The push for it takes customers below them to 0.90 pu, for 224 ticks of harm.
Four changes were tried: a dragged device gives back what it took of a sudden push; it does not follow a plan while out of band; a device above the regulators counts its shortfall only once; and it claims in stages of 0.015 pu.
Together they left 0.9315 pu and 9 to 16 ticks, and 830118 and 830135 did better too. But with the stages 830127 was out for 16.5 s in place of 7.2 s, and did harm. Without them 500043 broke voltage too.
Holding back the reserve until the vars have arrived, and objecting sooner the further out a bus is, gained nothing more. The plan's pace assumes a tap every 2 s, and these take longer. Commissioning that pace has not been tried.

**470260.** A sensor starts to read 0.013 pu high, and its zone spills 8% for it. Refusing a spill for any jump over 0.0105 pu that no neighbor tells of mends it.
But a real load that goes off gives the same jump: in a twin, 0.014 pu, with 0.003 pu at the next highest roof. That roof then spilled alone, which added 100 unfair ticks. Such loads are far commoner than such sensors.

**Customers whom no device sees** get no help from the inverters, so a step of their load is answered at the taps' pace.
For a phase with no device under a ganged regulator, no controller can know. With that phase at 0.3 of its load, and other loads at 0.57 to 1.03 of theirs, every sensor reads the same within 0.000004 pu.
The lowest customer is then at 0.984 pu in place of 0.898, and the 0.052 pu that the one case needs would take the other to 1.065.

**470111.** Its section is as wide as the band: by its margin the low end seems to be at 0.950 pu, where it is at 0.953. So the zone will not take over from the device that holds the high end.
Ending that device's slack took its push from 0.34 to 0.14, but not to 0, and was not kept.

**470204.** The only link to 24 devices loses every frame for 14 s. They cannot know whether the others renewed a need or let it go. Holding steady needs for two more instants on a slow radio outlasts this outage, but not a longer one, and was not kept.

**730029 and 830175** are fair a second or so too late. In the first, the brace fades faster than slow taps step. A bus reaches its limit 23.5 s after the shock, and its claim crosses 1.4 s too late. The silence is no part of it. It passes since regulators wait longer before they cover, which is luck, so 830175 now pins the symptom. That one was not traced.
Letting such a bus wait for the next tap, for up to 3.6 s and 0.002 pu, mended it and 830032. But 830100 and 830111 were then out for over 11 s in place of 8, since a ramp of 5 s is no shock to a device.

**A rise of the load by half** on the IEEE 8500 is answered by braces that fade while the plan, 13 s wide, is still on its way. The fixes and the first attempts above together took it from 136 unfair ticks to 20, which the audit put down to the crossing.
