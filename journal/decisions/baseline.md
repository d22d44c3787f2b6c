# The baseline

The first version with the whole path working at full size, as measured for commit a585215. Its default rule is [`ratio`](ratio-consensus.md).

    fairvolt simulate NAME --out DIR --control ratio --jobs 1

On Harrowmere's reference tables, seed 1, full record. Wall time is on one core of a busy 32-core AMD EPYC machine, audit included.

| | cloud | noon | split | short | big-zone |
|---|---|---|---|---|---|
| safety | kept | kept | kept | kept | kept |
| voltage | kept | kept | kept | **broken** | kept |
| fairness | **broken** | **broken** | **broken** | **broken** | **broken** |
| durability | not exercised | not exercised | not exercised | not exercised | not exercised |
| fallback | not exercised | not exercised | kept | not exercised | not exercised |
| longest spell out of band, s | 0 | 1.1 | 1.1 | 50.0 | 3.1 |
| bus-seconds out of band | 0 | 7,653 | 7,650 | 14,507 | 2,505 |
| time to fair, s | 122.7 | 99.3 | 70.0 | 142.7 | 99.3 |
| fair group-seconds | 62.1% | 23.3% | 29.7% | 57.9% | 0.5% |
| messages a second, mean | 107,358 | 220,317 | 221,239 | 113,593 | 74,290 |
| of naive, mean / worst second | 11.8% / 17.9% | 24.2% / 42.4% | 24.3% / 41.6% | 12.5% / 18.5% | 31.0% / 45.5% |
| kvarh (least with a common ratio) | 122 (84) | 486 (490) | 587 (589) | 174 (124) | 203 (220) |
| battery kWh | 21.5 | 77.5 | 93.7 | 32.9 | 36.3 |
| curtailed kWh | 0 | 5.2 | 6.4 | 0 | 5.8 |
| wall time, s | 47 | 41 | 48 | 52 | 13 |

On `noon`, `split` and `big-zone` the time to fair is simply the time left in the run: the worst zone never became fair. The fair
group-seconds there are nearly all from before the step.

On `short`, the 50 s spell is the overload that no control could fix; where capacity suffices the longest is 2.0 s. The promise is broken
because, 10 s into the overload, 96 of the feeder's 309 devices were not at their limit.

The baseline can use fewer kvarh than the best common ratio because it is unfair: the devices nearest the trouble do the work.

## The other rules at that commit
Longest spell out of band in seconds, and mean messages as a share of naive:

| | cloud | noon | split | short | big-zone |
|---|---|---|---|---|---|
| `average` | 0, 24% | 1.0, 26% | 2.3, 26% | 50.0, 24% | 1.1, 27% |
| `ieee1547` | 68.7, none | 99.3, none | 119.3, none | 88.7, none | 99.3, none |

`average` is no fairer, sends more than naive in its worst second, and breaks the durability promise on all five because its totals stay
wrong. On the three noon scenarios `ieee1547` never brings the worst bus back.
