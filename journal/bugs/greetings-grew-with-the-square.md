# A cell's greetings grew with the square of its hosts

**Found by** a run of 1,000 hosts in four cells on 16 machines. The machines were full, and a quarter of the commands were late, though a host had only 11 devices.

At its start a host's store calls every host of its cell. The link stayed, and each side greeted the other after a second of quiet. Each greeting came with an introduction, whose signatures were checked, and was answered with another. A host with 250 peers sent 600 datagrams a second. Dead peers were greeted four times a second.

- A peer is introduced to again only when a greeting has gone unanswered.
- At most 64 missing peers are greeted at a time, by turns.
- Past the first 32 hosts that have only called, each is allowed 0.1 s more of quiet than the last. Radio neighbors, backup hosts and grid processes are watched as before. So in a cell of 1,000, the death of a distant host can take 90 s to show. That can only delay giving such a host up.

With the first two, and without the trace of each tick, 2.4% of commands were late. **Tests:** in `cluster/test_wire.py` and `durable/test_peer_link.py`.
