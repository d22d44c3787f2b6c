# Several regulators ratcheted up into a spill

**How it showed.** With every default, J1 wound its taps up over 40 minutes of broken cloud, and then spilled half of its sun. IEEE 1547 spills none.

**Cause.** Each regulator's section has a narrow window: its sensed voltage above the bottom of its band, and its highest customer under the limit. One ratio cannot stay in the windows of four sections.
So absorbing for one pushes another's regulator up a tap, and that section then holds the ratio up. No tap comes down, since its customers would be out of band for its whole delay first.
A zone gave up its common ratio after six taps in quick succession. This climb is a few taps at a time.

**Fix.** A strong zone also gives up once its ratio has stayed beyond -0.6 for 150 s and its bus has seen two taps against it. Under local control the devices near a regulator let go first, so its taps can come down.

| J1, 11 to 12 h, real meters, all boxes | bus-seconds | sun spilled |
|---|---|---|
| IEEE 1547 alone | 2,030 | 0 |
| before | 13,021 | 13.2% |
| always on local control | 510 | 0 |
| the same, with a curve from 1.040 to 1.047 pu, above the regulators' band | 2,374 | 0 |
| giving up on the ratio alone | 1,255 | 0.4% |
| **on the ratio and two taps** | 710 | 0 |

With ideal meters it went from 2,409 bus-seconds and 17.2% to 78 and none. On the ratio alone, a steady need that no tap answers lost its fairness at 190 s for nothing.
The price is fairness: such a zone stays given up for as long as its buses are high, which on J1 is hours.

## Beside IEEE 1547 alone

Fleets of seed 4711, which guided nothing, in broken cloud with real meters, own regulators and `fsk150`. All inverters have `ieee1547` as their own curve, and thin fleets a `most_spill` of 0.1. One run each, with every second tick counted and no audit.
Cells are bus-seconds out of band; the share of their sun that the boxes' roofs lost; tap moves.

| | IEEE 1547 alone | 3% | 10% | 30% | all |
|---|---|---|---|---|---|
| J1, 620 roofs, 10 to 14 h | 3,908; 0; 29 | 2,868; 0.1%; 21 | 1,551; 0.1%; 24 | **4,743**; 0.2%; 46 | 1,556; 0.2%; 70 |
| ckt7, 350 roofs, 10 to 14 h | 701; 0; 0 | 687; 0.4%; 0 | **957**; 0.7%; 0 | **707**; 0; 0 | 0; 0; 0 |
| IEEE 123, 400 roofs, 10 to 14 h | 0; 0; 168 | 0; 0; 166 | 0; 0; 136 | 0; 0; 120 | 0; 0; 119 |
| IEEE 8500, 2,400 roofs, 11 to 12 h | 4.20 million; 1.0%; 38 | **4.22 million**; 0.5%; 40 | 3.85 million; 0.5%; 49 | 3.44 million; 0.5%; 71 | 57,074; **7.4%**; 110 |

Bold cells miss the aim of never more bus-seconds, and at most 2 points more sun. With all boxes the 8500 peaks at 1.161 pu, against 1.091.

## What remains

- Zones too weak to give up still ratchet until their vars are spent, and then do no better than the curves that they replaced. J1 with 30% spent twice the vars of IEEE 1547 alone.
- J1's four plants form a zone that once spilled for 11 minutes, 3.2% of that hour's sun, while no bus was high. A margin's term for the reserve is for full sun, and a cloud does not scale it. That was read in the code, and no mend was tried.

[A later entry](../decisions/never-worse.md) takes up both.
