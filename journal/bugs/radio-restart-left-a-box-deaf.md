# A radio's restart left a box deaf, and the summary said "ok"

Three agents broadcast on one interface, in a network namespace. The interface was deleted and made again, as a radio's daemon does when it restarts.
A cut then failed with "only 0 of 2 other hosts have a copy" for good, with no warning in the log, and `status --summary` exited with 0.

| what | cause | mend |
|---|---|---|
| No broadcast went out or came in | The group was joined once, by the interface's index. Every error of `send` and `receive` was dropped | Addresses keep the interface's name. A group that has been quiet for a second sends itself an empty datagram with a hop limit of 0, and is opened anew if that does not come back |
| Link-local peers and the API stayed dead | A socket that is bound or connected to such an address keeps the old index | Each is replaced when the name has another index |
| An agent that started before its radio exited with 2, so nothing started it again | An unknown interface looks like an unknown name to `getaddrinfo` | The interface is no longer given to the resolver. A group or a peer waits for it. A process whose own address is on it exits with 1, as for any address that it lacks |
| "ok" | `alone` counts only controllers that act, and a broadcasting peer is missing only after 600 s | The figure `deaf`, the state `DEAF`, an alert, a `problem` and a line in the log |

## Options

- **Exit with 1 and let the supervisor start it again.** This is less code. But a box that starts while it is deaf commands nothing, so a battery's cut would lapse with each restart of the radio.
- **Compare the interface's index.** That is enough for unicast sockets, which work again if the index is the same. A membership is lost even then, and an IPv4 group has no index in its address. The datagram to itself covers all of these, and a packet socket shows that it never reaches the interface.
- **Open the new socket before closing the old one,** to spare a membership report. With a reused index, closing the old one would end the new membership. Not built, by reading the kernel's counting.
- **Call a box deaf after a fixed silence.** Boxes at rest may be a minute apart, and boxes with no reading or with the rule `local` send nothing. So a box that has heard nobody for 15 s greets its neighbors, from the budget for greetings. Two silent boxes then send about two datagrams in 16 s. One that gets no answer asks ever more rarely, down to once a minute.

`ff03::fc%wpan0`, a group of a whole Wi-SUN mesh, now works too: the resolver had refused an interface's name on any address but a link-local one.

## A read-only root

An agent with `--data` on its own partition could not be engaged, since each save also synced the folder above, where squashfs answers `EINVAL`.
That folder is now synced only if this process could have made its own folder there: not above a mount point, and not if it is read-only. A folder that has no sync at all counts as synced, as in PostgreSQL. A file never does, and each error now names its path.
With nowhere else to write, such a box also compiled at every start. It now keeps its machine code with its data.
