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

## What 130 s hid
At b27fd7b a size passed if the scenario's own 130 s did. On a public feeder such an answer broke at 162 s of steady sun, for 414 s, with two customers losing 93% of their solar; its answer with
members was a lasting oscillation; and one size passed at 15,179.3 kW and failed at 15,179.0. The table led with the answer by voltage, at 431% of a rating.

| question | chosen | not chosen, and why |
|---|---|---|
| How long is a trial? | Until nothing has moved for two minutes, and no own control is counting down | A fixed half hour costs ten times as much for most trials, and is still too short for a slow control. Most rest by 250 s; the slowest answer took 810 s. |
| What of batteries, which take hours to fill? | One case starts with them full | Waiting for them makes every trial a day. |
| What is "the total time out"? | Seconds with any customer out, in any ten minutes | A total for the run would punish a trial for being slow to settle. |
| Over what time is sun lost? | The whole run or its settled end, whichever is worse | The whole run alone dilutes a lasting loss with the minutes before the step. |
| What is the range? | Two searches: every case passes, and any case passes | The least and most of a search for each case: then the low end has not been tried in the other cases, and passing is not monotonic. |
| What is another placement? | Roofs dealt again by load, each device taking the new roof nearest its old one | Shuffling sizes alone never reaches a transformer that has no roof yet. Importing again needs the feeder's files, and loses edits. |
| What is shared out over the cores? | Single trials, with idle cores guessing ahead | A core for each row used 8 of 16, and one for a single row. |

`benchmarks/hosting_hold.py` simulates each answer by voltage again for half an hour. At 69b1d48 all 15 lasted: `ieee1547`, `local` and `corridor` with each setup of the regulators, on J1 and the IEEE 123, one case each.

A trial that heeds loading ends at the first overload, which takes a third of the time of one that passes. The search by voltage uses those that did not end so.

## What it showed
The figures are in [docs/hosting.md](../../docs/hosting.md). The goal by voltage was twice IEEE 1547's, and over three times no control on J1.

- At 6fdfa4f, with 130 s and no limit on the peak, `corridor` with members took 3.4 to 6 times what IEEE 1547 took with own regulators, and 0.9 to 1.0 times what it took with members. I expected the inverters' rule
  to decide; the regulators did.
- Those answers had peaks of 1.13 pu. With the peak limited, J1's answers with members fell from about 10 MW to about 6, under every rule: the peak comes in the tick of the step, before anything can act.
- The answers move by a tenth or more between commits that differ only in tuning, because one tap at one moment decides them. The range now shows that.

## What failed
A failing size was audited to the end of its 10 s block. On the 8500, far out of band, the audit's linear programs then ran for over seven minutes to explain a size that had already failed.
The audit is now fed no further than the second in which a spell could pass 10 s.
