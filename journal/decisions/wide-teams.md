# A zone spans ten hosts

**Problem.** With hosts 1, 24 and 31 of 33 dead at the step of `noon:114000`, customers stayed out of band to the end. Teams were meant to have six hosts, but a patch
ended with its source as soon as that filled three. Harrowmere's sources are smaller than a large host, so in every large cluster all teams had about four.

## Options

`noon:114000`, and 2,000 random draws of dead hosts for each row. "Worst zone" is the share of its controllers that the hardest-hit zone loses: the median over draws, and the most.
"No majority" is the share of draws in which some grid process, of eight, has lost half of its hosts.

| hosts | team | peers, mean | grid processes for a host | worst zone, a tenth dead | worst zone, a third dead | no majority, a third dead |
|---|---|---|---|---|---|---|
| 33 | as before | 4.1 | 1.8 | 36%, 93% | 73%, 100% | 85% |
| | 6, across sources | 7.2 | 2.6 | 26%, 53% | 58%, 97% | 68% |
| | 8 | 12.2 | 3.6 | 17%, 41% | 50%, 90% | 32% |
| | **10** | 11.4 | 3.2 | 21%, 37% | 50%, 83% | 21% |
| | 16 | 16.5 | 4.1 | 17%, 28% | 45%, 67% | 4% |
| 215 | as before | 6.4 | 1.0 | 45%, 87% | 81%, 100% | 22% |
| | 6, across sources | 11.2 | 1.2 | 34%, 71% | 65%, 99% | 16% |
| | **10** | 12.5 | 1.2 | 32%, 69% | 62%, 91% | 17% |
| | 16 | 20.8 | 1.4 | 26%, 47% | 55%, 83% | 10% |

A tenth of the hosts never took a majority. Most of the gain comes from letting a team cross sources. Ten is the least at which a third of the hosts
took no more than about nine tenths of any zone, which standby curves can bear. Each peer and each grid process costs a host at least a datagram a tick, so sixteen lost.

With the three named hosts dead from the step, no standby curves, and the first 50 s, the longest spell fell from 19.3 s, to the end, to 1.1 s.
With curves, the whole 130 s and a fresh seed each (a9da6dd9), every promise held: 1.1 s for those three, 1.0 to 1.2 s for three random tenths, and 2.1 to 2.3 s for three random thirds.
On `fsk150`, one tenth gave 1.0 s and one third 2.1 s. The cost on the wire was not timed.

## What failed

- **Ten for every host of 30 devices or more** gave a host 34 peers on Harrowmere with 100 hosts, where the limit is 24. So the width goes by what a host can afford: 4, 6 or 10.
- **Backup hosts** stay the next four by number. Other ones would change who is in a quorum, and need every stored copy moved.
