# The radio model

## The problem
Every frame must pass through loss, bursts, delay, duplicates, churn and cuts, also inside one host. Three users need the same
answer about a link: the host that receives, that host after a restart, and the audit, which works out the groups from the scenario
alone. Harrowmere has about 100,000 directed links, and an event-triggered rule uses a few percent of them in a tick.

## Fates are hashes, applied at the receiver
A broadcast travels once to each host with a neighbor of the sender. That host expands it to links and draws each link's fate from
one 64-bit hash of (seed, link, tick, zone): four 16-bit dice for loss, duplication and two delays.

A generator with state was never built. Its draws depend on how rows are batched, so one batch of N could not be compared with N
batches of one on a lossy radio, and a restarted host would disagree with the audit about churn.

Churn is a toss every 30 s at a phase of the link's own. Links are sorted by phase, so a tick touches a 300th of them.

## Bursts without state
The usual model is a two-state Markov chain, which has to be stepped on every link. The stateless substitute cuts a link's time into
slots and tosses for each; slots of `burst_s * (1 - loss)` give the right mean outage. With equal slots, though, long outages are
too rare, and those are the ones that make a controller fall back. That would have made `split` easier than it says.

Share of outages longer than a multiple of the mean (loss 0.2, `burst_s` 1, 400 devices on a ring, 200 s):

| slots | mean, s | over 0.5 | over 1 | over 2 | over 3 | over 5 |
|---|---|---|---|---|---|---|
| exponential, for reference | 1 | 0.607 | 0.368 | 0.135 | 0.050 | 0.007 |
| all equal | 0.995 | 0.995 | 0.200 | 0.038 | 0.008 | 0.000 |
| eras of 1, 2, 4, 8 or 16 slots | 0.986 | 0.558 | 0.308 | 0.087 | 0.071 | 0.004 |
| **eras of 2 to 36 slots** | 0.990 | 0.557 | 0.307 | 0.121 | 0.044 | 0.007 |

The powers of two came first. They match the mean, but are lumpy, and the test of the tail failed on them. The present table takes
roughly the quantiles of a Gamma(2), which is how exponential slots share out time. It costs two more hashes for each message:
a tick with 100,000 deliveries takes three times as long with bursts as without.

An outage takes both directions of a link, as fading does. The scenario format leaves that open.

## Speed
`python benchmarks/radio_medium.py`, 11,400 rows, 4,000 deliveries a tick. The aim was 0.5 ms.

The first version took 0.65 ms. The guess was that hashing would dominate, but it was a tenth. The largest item, about a quarter, was
two binary searches for each frame in the table of all links, which does not stay in the cache. Searching a table of senders once,
and the links only for addressed frames, gave 0.31 ms on the same quiet machine, and 0.36 to 0.60 ms while other work shared it.

Copies wait in a bucket for the tick they are due, as indexes into the arrived frames, so a frame's bytes are copied only on delivery.
