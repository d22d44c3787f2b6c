# The wire between processes

## Replay protection without clocks or storage

A recorded datagram must be refused after either side has restarted, with a clock an hour off, and on a host whose disk
was wiped. That rules out the usual answers:

| option | why not |
|---|---|
| a timestamp and a window | fails with the wrong clock; the scenario's tick is no better, since a restarted host does not know it |
| a counter kept on disk | a wiped or rolled-back disk forgets it, and it puts a sync on the start-up path |
| a random session chosen by the sender | a restarted receiver cannot tell an old session from a new one |
| **a random ticket issued by the receiver** | chosen; costs one round trip for each pair at a start |

The offer of a ticket can itself be replayed, which would make a sender use a dead ticket and so silence it. An offer
therefore names the serial number it answers, and is taken only if that was sent since the last one was taken. Offers are
rate-limited apart for the peer's own address and for all others, or replays from elsewhere would use them up.

## Floods

Checking a MAC costs 2 µs, so no single socket survives a flood: the kernel drops good and bad alike once the buffer is full.
Each peer gets a connected socket on the same port, and the kernel sorts by source. The open socket is rested for 20 ms after
each 100 bad datagrams. In the test, 20,000 forgeries ahead of a tick's rows lose none of them. It also gives the grid process a
buffer for each host, which Linux's default limit of about 185 datagrams would otherwise not allow.

## The first bottleneck: a system call for each datagram

I estimated 12 µs for a datagram, both ends together, and 13% of a core for Harrowmere's 1,060 a tick. The grid process alone
took 26% of a core, and a profile put 60% of that in the wire: the send call, the MAC, and building a tuple for each datagram.

Linux can split one buffer into datagrams and join them again (`UDP_SEGMENT`, `UDP_GRO`). With that, and the header handled
once for each train, each datagram still has its own MAC and 1,400 bytes.

| on a 32-thread AMD EPYC at a load of about 20 | one at a time | trains |
|---|---|---|
| a datagram, both ends (`benchmarks/datagrams.py`; the left column turns off only the kernel's part) | 26.1 µs | 9.2 µs |
| the grid process, 11,400 devices | 26% of a core | 15% |
| a host of 2,850 | 8.8% | 6.8% |

Half of what is left is the MAC: keyed BLAKE2b takes 2.2 µs at each end and HMAC-SHA-256 2.9, even with the processor's
SHA instructions. I did not write a C module: the targets are met without, and it would need a compiler on every host.

The latency did not move with the change (99th percentile 52 ms before, 62 after), and I first read that as failure. It was
the scheduler of a machine full of other work. On an idle one the new code gave 12 ms.

Commands and reports began as two kinds of datagram. They are now one row, which halves what a grid process receives from
hosts of 12.

## What did not pay

A small host wakes for each peer's frames. Waking only for the grid and reading the rest then took a host of 12 from 3.69% of
a core to 3.45%, side by side, and the median latency from 6.3 to 8.3 ms. Not kept: the cost is in some hundreds of NumPy calls
on cold caches.
