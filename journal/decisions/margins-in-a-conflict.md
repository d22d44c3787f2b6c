# Low buses that stay out in a conflict

| how it showed | cause | fix |
|---|---|---|
| An unmetered bus stayed 0.001 to 0.005 pu out while its guardian thought it in (seeds 402018, 880043, 452194). | A margin infers the load from the lane's own voltage, which the other branch's sun lifts. The error was 0.005 to 0.018 pu times the margin's term for that voltage. | While the limits cross, a margin allows 0.014 pu times that term. Before, only the caps allowed for it, so no trade began. |
| A zone of ten swung between 0.91 and 1.12 pu (450015). | Where that term is large, the other side's push passes for load, and the margin ran away to 0.3 pu. | Such a *touchy* margin may grow by only 0.01 pu while the limits cross. To let it grow by half as well still took a bus to 1.062 pu, when two devices beside it crashed and their missing help passed for load. |
| The first of these fixes pushed a bus to 1.069 pu (512983). | A touchy margin already overrates in a conflict, there by up to 0.04 pu, and the allowance came on top. | It gets no allowance. |
| A guardian claimed its whole reserve under a cut, and the heal pushed a bus to 1.066 pu (512202). | Its ward was on the high branch, and a touchy ward's margin put it 0.04 pu below the lowest bus. Low wards had just lost their limit of distance. | In a conflict such a ward is not covered. |
| The same zone leaned away from its low bus for 15 s. | A bus that had been far out for a moment kept its side's district. | A cap's holder takes the name over. |
| A trade stopped short of the best dispatch (452198, 2011). | Batteries went on absorbing vars, the high side kept its guard, and the trade took 15 s. | Batteries trade too, the guard goes, and a deep one is quicker. |
| No trade began (450050). | The low bus lay further below its neighbors than on a hard day, so it was doubted. | Only a jump, or a lead that the wires rule out, counts against a trade. |
| That bus came in and went out again every 15 s, which broke the promise in 4 of 6 draws of the radio. | It was still doubted for the reserve, so it got that only by staying out, and lost it once in. Counting on wards' curves made the breach likelier, but no ward is covered during the cycle. | While nearly all vars are traded, the reserve goes by the trade's doubt. No draw of the 6 breaks. |
| Homes beside a hopeless branch were out for 0.3 s. | An objection offers 1.4 times its room, against false conflicts. | A side that asks for everything is offered the room alone. |

Tests: `test_causes.py`, `test_conflicts.py` and `test_campaign_seeds.py`.

On fresh seeds with opposed branches, the last changes to touchy margins took harm from 2 to 0 and fairness from 3 to 1 in 70 zones that have one. Those showed 512983 and 512202, so they guided the changes.
In 45 others with a touchy ward, and a cut or a dead host, harm and voltage stayed at 3 each, and fairness went from 3 to 2. With a dead host, buses were out of band for 4% longer.

**A fix that broke a seed.** The high side kept no room for as long as the trade took to fade, and hovered out of band (452103). It now does so only while the low side is spent, and the trade ends as that side gets vars to spare.

**Tried and dropped.** To let only a bus that needs nearly the cap name its district did not stop the swings.

A margin follows the lane's command at once and its voltage later, so a raise feeds itself for half a second. To delay the command by the inverter's lag stopped that, but alone made 450015 worse, mended none of 70 zones with touchy margins, and took their mean longest spell from 3.8 to 4.5 s.

**Still open.** In 460001 one ratio holds both buses with 0.001 pu to spare, so fairness is due. Noise takes a battery past the pressed level every few seconds, and its droop adds 0.1. That breaks fairness with 3 of 8 draws of the noise and the radio, and the seed's own draw passes or fails by luck.
516004, 516041, 516018, 311830 and 400418 are in [deep conflicts](deep-conflicts.md).
