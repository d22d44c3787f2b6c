# What a hosting capacity should mean

**Problem.** Planners ask how much more solar a feeder takes. The usual answer is a static power flow at each size, which cannot see a controller's speed, a radio or a tap's delay.
And on one feeder every promise was kept at 13 MW with a third of the transformers overloaded, and nothing said so.

## Choices
| question | chosen | not chosen, and why |
|---|---|---|
| How is a size judged? | A simulation, with the audit on its blocks in memory | A static solution needs a second model of every rule, and has none for a user's own. A judge of its own would define "spell" twice. |
| What is the voltage limit? | Promise 2's 10 s, with no verdict as an excuse | "Never out of band" makes every rule equal after a step of the sun, since none acts within one tick. |
| What stops a rule from curtailing its way to any size? | 2% of the sun, trips included | |
| What grows? | The placed roofs, in proportion | Growing J1's own plants too would overload their transformers at once, and say nothing of the feeder. |
| What of equipment that is overloaded already? | It may carry 1.1 times what it does with no solar added | Holding it to its rating makes the answer 0; leaving it out lets solar load it without limit. |
| Which passing size is the answer? | The last before the first failure | Passing is not monotonic, so the largest passing size would reward luck with the taps. |

Both answers share their trials, so a row costs about 15 simulations.

## What it showed
The figures are in [docs/hosting.md](../docs/hosting.md). The goal by voltage was twice IEEE 1547's, and over three times no control on J1.

- Against IEEE 1547 with the feeder's own regulators, which is today's practice, fairvolt with members meets the first goal everywhere. It meets the second in added solar (3.7), but not in total solar (2.7).
- Like for like it does not. With own regulators it takes 2.0 and 1.7 times IEEE 1547's on J1, and 3.6 times on the 8500. With members, 0.9 to 1.0 times. I expected the inverters' rule to decide; the regulators do.
- With members, J1 ends at about 10 MW under every rule, for one reason: the 46 customers of one regulator then span the whole band, 0.948 to 1.050 pu. No tap helps, and no common ratio. The low customer has no
  meter, and its guardian's margin reckons with 0.031 pu of the 0.038 between them. Fitting that margin through full sun, in place of its slope, did not close the gap and was dropped. An unequal dispatch would help.
- The earlier rule, `schedule`, reached 6,330 and 12,319 kW at J1's noon on an earlier commit, more than `corridor`'s 5,817 and 10,266. It was not measured again.
- The answers move by a tenth or more between commits that differ only in tuning, because one tap at one moment decides them. Differences of that size between rules mean little.

## What failed
A failing size was audited to the end of its 10 s block. On the 8500, far out of band, the audit's linear programs then ran for over seven minutes to explain a size that had already failed.
The audit is now fed no further than the second in which a spell could pass 10 s.
