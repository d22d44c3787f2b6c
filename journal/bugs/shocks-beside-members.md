# Quick drifts and shocks beside member regulators

**Problem.** With real meters (0.1 V steps, a poll a second, 0.5 s dead, 2.2 s lag) the IEEE 8500 was out of band for 17 s under a cloud and 35 s on a
rising evening, with its inverters nearly idle. At the noon step it took 9.9 s, where `local` takes 3.0. I expected timid inverters. Two of the three causes were in the taps.

Figures here are from development runs between b27fd7b and 4adfdda, of one seed unless a count is given. Current ones are in [docs/regulators.md](../../docs/regulators.md).

## The cloud: start early
The far end falls by 0.003 pu a second, which is just what a tap every 2 s gives. A regulator that starts at the limit therefore stays there, with 0.07 pu of room on the other side.

| looking ahead by at most | cloud, longest spell, s | evening, operations |
|---|---|---|
| 0.01 pu | 17.3 | 65 |
| 0.03 pu | 0 to 0.6 | 80 to 97: a step of the load or of a tap upstream passes for a trend |
| 0.03 pu, only with 0.035 pu kept on the other side | 4.1 to 8.0 (3 seeds) | 75 (mean of 6) |
| 0.03 pu while its source side drifts | 2.2 to 7.3 (3): the substation's side never does | 76 (3) |
| 0.03 pu unless its source side has just jumped | 0 in 5 of 6, and 8.8 | |
| **and its source side is believed as far as its own steps hide the change** | 0 in 6 of 6 | 76 (6) |

The last cause showed only in a trace. Entries merge by maximum, so after three steps the customers read *better* than the entry held, and sent nothing for 10 s
while the cloud went on. The regulator saw the fall at its own terminal, but believed only 0.01 pu of it, as a guard against a bad sensor.

## The evening: a section as wide as the band
At full load the first section of phase A spans 0.1 pu. Balancing the two ends put the customers beside the substation out, and the rule saw a conflict that lasted to the end.
Inverters are three times as strong at the far end, so the taps now hold the near end and leave the far one to them. Two more things stood in the way:

- The highest customer has no device, and its guardian lies further out and reads 0.01 pu lower under load. The regulator now counts its own output, less the drop at full load.
- The zone stayed at a ratio of 0.04 while the far end asked for 0.25. Lanes in the sections below had said what they could bear at a passing peak, which their taps then
  stepped away, and that bound stood for 30 s. Such lanes now bear 0.02 pu more.

Fairness still failed there in 4 of 10 seeds. A wider guard alone (0.013 and 0.018 pu), or asking for what the brace below is doing, made the taps and the three phases ring.
[room-from-taps.md](../decisions/room-from-taps.md) has what replaced the 0.02 pu.

## The shock: answer the jump, not the voltage
News takes 8 s to reach the substation, and the zone's own claim lands on top of the taps. So each lane should act at once by itself.

| each lane, for 24 s after a jump | 8500 noon, real meters | evening |
|---|---|---|
| nothing | 5.7 s, 108 operations, unfair | 8.8 s |
| follows a curve like `local`'s | rings, 0.77 to 1.24 pu | rings, 0.72 to 1.21 pu |
| undoes the jump, by its commissioned swing, then only lets go | 4.5 s, 66 operations, fair | 8.6 s |
| **up to twice the jump, and never past 1.0 pu** | 3.3 s, 60 operations, fair | about 4 s |

`local` itself rings that evening (0.69 to 1.22 pu), so its 3.0 s at noon is bought with a loop gain that a default cannot have. The brace has no loop: it rises only on a jump.
Twice the jump is needed because lanes with room do nothing, and because a zone's swing is commissioned for one phase acting alone.
The campaign found its two false triggers, the zone's own push and its own letting go. Both are now taken out of the jump.
