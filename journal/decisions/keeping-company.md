# Hearing something every 2 s, cheaply

**Problem.** A controller that hears nothing for 2 s falls back, and under 0.1% of device-ticks may do so. The first schedule rule
sent 5.6% of naive in the cloud (target 4%), 10.5% at noon and 20% in the big zone (target 7%). Counting each send by its cause
showed where they went. Figures are for the first substation of each reference scenario, one seed; frames are for each acting
controller and second.

| version | news | heartbeats and repeats | asks, answers, beacons | cloud | noon | big zone |
|---|---|---|---|---|---|---|
| heartbeat 2.8 s, ask after 1 s | 0.34 to 0.61 | 0.17 to 0.20; 1.44 in the big zone | 0.24 to 0.31 | 5.6% | 10.5% | 20.0% |
| only the last leader renews; raises have 0.02 to spare; heartbeat 7 s; better test for thin links | 0.18 | 0.03 | 0.39; 0.52 in the big zone | 4.3% | 6.5% | 8.3% |
| beacons | 0.18 | 0.06 | 0.26; 0.32 in the big zone | 3.7% | 6.0% | 6.9% |

- **Heartbeats at random** looked enough on paper. But a flood resets everyone's timer at once, so the whole neighborhood then goes
  quiet together and asks anyway.
- **Asking alone** costs as much, because several radios reach the threshold at the same moment and each draws answers.
- **Beacons** are a greedy cover, chosen at commissioning, such that each radio hears two. Asking stays for bursts and dead beacons.
  They start 2 s before the ratio leaves zero: without that, a zone of ten spent 0.6% of its ticks excused.
- **Unicast keep-alives** would be cheaper by the promise's measure, one message against ten. They would be five times the
  transmissions, which is what a real channel pays for, so I did not build them.

**Thin links.** I first called a link thin if its ends had no common neighbor. In the big zone's long-range mesh that is most links,
although detours abound, and repeats were two thirds of its traffic. Detours of up to four hops now count.

A survey goes stale when a third of the hosts die. Seven real machines showed islands unfair by small margins (218 group-ticks), and
the same schedule in virtual time 30 ticks. Every neighbor passes news on, so a controller that hears few echoes knows that its mesh
is thinner than surveyed, and repeats. The virtual run then had none.

**Bursts.** The noon step sent 29% of naive in its worst second. A cap of two frames in any second, except at bridges, gave 21%.
