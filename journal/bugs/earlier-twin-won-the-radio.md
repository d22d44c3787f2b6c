# The earlier of two boxes won the radio, and the later one exited

## How it showed
Under random faults on a pair, a thawed box ran on and its replacement exited with 3. A trace of the same faults showed the single neighbor restarting half a second after the replacement had started.
The virtual street could not show it, as there a neighbor hears both twins. `tests/drill_agent_links.py` now steps real processes and links on a virtual clock, and found four more.

## Cause and fix
A neighbor listens to one process of each device. A process that has just started takes that place, and any other waits until it is free.

| cause | fix |
|---|---|
| A restarted neighbor listened to whichever twin called first. The other was turned away, and exited although it was the later. If that neighbor was the only one and had lost its disk, the earlier box would go on without the replacement's cut. | The neighbor says when it has never heard the one that it turns away. That one then takes the place once, after 2.5 s. So the witness has heard both, and the epochs decide. |
| Twins that called in one tick were offered the same ticket. The neighbor could then hear one and answer the other, for good. Hosts share this link. | A ticket is good only for the process that first used it. |
| A box that came back from an island took the place in a quiet second, and asked nothing for up to a minute. Its replacement exited, and then so would it. | A box checks its copies whenever a missing neighbor is heard again. |
| A thawed box kept one neighbor of three, with another dead. Neither twin had a majority, and both waited for ever. | One refusal that names a record of a later start fences it after 5 s. |

The flag is in a field that was 0, and that earlier releases ignore. Beside such a neighbor a box gives up as before.

It costs the later box its link to a restarted neighbor for about two seconds, if the earlier one comes back.

I had guessed that the earlier box outbids a replacement that is still claiming. It does, but a claiming box always bids again.
The twin that "had not exited after 10 s" had been frozen for under a second, so it had no doubt and outwaited its replacement: it exits about 9 s after the thaw.

Tests: `tests/durable/test_twins_on_the_radio.py`.
