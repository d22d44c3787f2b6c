# A second reset after a slide, and four spills traced

**Problem.** In `pumps` 9503 with no channel, control put a bus at 0.9398 pu that would have been at 0.9509. Bisection named afc5700d, but that was luck: the same swing reaches 0.943 pu at 705015b9.
Of 30 other draws of the radio on those feeders, 0a5b6a60 does harm in 2, and 9c24ebba in 3.

**Cause.** The cloud leaves, and the low side is rightly reset. A bus by a pump claims its need anew, which overshoots and brings the high branch into its guard. That branch then resets the low side again.
Needs that have only just come are spared that for 2 s, but they were known by the zone's mean push, which still held the push from before the slide.
Several lanes reset within 1.3 s. Each reset crossed the zone and voided the low bus's answer to the last, so the zone pushed it down for 5 s.

**Mend.** For 16 s after a slide has thrown a lane and the other side was reset, that side's needs count as just come.

| before, after | N | harm | unfair | late |
|---|---|---|---|---|
| the feeders of 9503, radio seeds 1 to 30 | 30 | 3, 0 | 9, 0 | 17, 16 |
| `pumps` 2101 to 2130, with no channel and on `fsk150` | 60 | 0, 0 | 0, 0 | 0, 0 |
| `hardware` from 770001, with reversals or opposed branches | 90 | 1, 1 | 3, 3 | 1, 1 |

In the last two rows no run's longest spell moved by over 0.2 s. In the first, two fell from 12.5 and 15.7 s to under 6, and one rose from 10.0 to 11.3 s.
9503 itself is still late under the cloud, where the zone's limit would leave that bus 0.0001 pu inside.

**What failed.** To spare the needs after any reset, on both sides or on the low one alone, broke the test of a zone with high and low branches: it also delays resets that no slide caused.

## Traced, and not mended

| case | since | cause |
|---|---|---|
| `noon` on `fsk150` with real meters, no curves and a third of the hosts down curtails 22.5 kWh, from 7.3 (seed 9501) | 003f85de | The [trial spill](bare-roofs.md) takes about 15 kWh, in 30 of 36 zones. It counts on 0.4 of the vars' swing and 0.3 of the spill's, where two thirds of the fleet runs. So the highest bus falls to 1.042 pu. No promise breaks, and the spell is 5.1 s, from 6.5. |
| `mostly-dead` with bare roofs and no channel spills needlessly in 3 of the seeds 9501 to 9510 | | In all three, the guardian that holds the spill takes a live roof for dead, and puts it 0.004 to 0.008 pu too high. That roof is out of its earshot, though in each run a guardian in its own group errs too: a question and its voucher go one hop. A live bare roof would have to flood its name. |
| `hardware` 9420209 | afc5700d | As a lease ends, a margin and half of a 1 V step put a bus at 1.049 pu while none is over 1.046. It claims 13% anew. |
| `hardware` 9420098 | afc5700d | A silent roof's margin grows by 0.006 pu as it spills, which is more than the spill lowers its reading. So it runs to its limit, for 0.02 kWh more. |

Both of the last go if swings count on [roofs that take no part](harm-on-hardware.md) again. But those swings were wrong, and left buses out.
