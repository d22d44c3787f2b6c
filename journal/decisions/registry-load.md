# Sustained changes

## Problem
35 clients each changed one device as fast as it answered. Acknowledgments fell from 33 to 9 a second, and the radio carried 452% of
naive, 1,569% in the worst second.

The rate of requests was not the cause: in the first 15 s all was well. Each change adds 8 bytes to the record, so a call grew from one
part to ten. Ten parts rarely all arrive, so copies took over a second. That is when a call goes to two hops, and after two seconds to four.
Slowness was answered with more traffic.

## Options
| option | |
|---|---|
| Only a limit on what a radio sends | A change of ten parts and three calls is 240 messages, so half of naive would carry one change in 6 s for each device. Calculated, not built. |
| Fewer ids in the record | One part holds four. See [request-ids.md](request-ids.md). |
| **Send a summary, and limit each radio as well** | The summary is the fields, the last four hashes and the whole record's checksum. A holder adds it to a version that it has, and the checksum tells whether it guessed right. One that missed five changes running asks for the whole. |

There are two token buckets, 24 messages a second for a radio's own calls and 16 for answers and relays. With one, a device with many
neighbors would spend it all on them and never start a change. Relays stop first, since answers end work and floods make more.
A new change needs half a bucket. A bucket may be overdrawn by one message, or short calls would starve a ten-part one.

## Result
Real processes, 135 s, one run each on a busy machine:

| | acknowledgments a second, first and last 15 s | median wait at the end | mean and worst second, of naive |
|---|---|---|---|
| 870f34c | 33, 9 | 1.9 s | 452%, 1,569% |
| summaries and budgets | 35, 32 | 1.0 s | 56%, 83% |

Only 2 of 4,444 requests were shed. So the summary is the cure, and the budget is for when no change can finish, as with one of three hosts down.

## Wrong guesses
- I first shed a request as soon as the bucket was low. A lone request was then turned away because a background check had just sent
  a whole page. A request now waits if there will be room within a second.
- Floods backed off to one in 30 s because nothing else bounded them. A copy four hops down a lossy chain then missed a test's 300 s.
  With the budget, a change floods every 5 s.

On a running `cloud`, `status --all` took 0.6 to 0.9 s for the 11,400 devices.
