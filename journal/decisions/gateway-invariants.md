# What a gateway may end, and when it may say so

**Problem.** Eighteen cases showed a gateway that lifted people's orders, lost the utility's limit, confirmed what was not in force, or stopped unseen. Each turn compared a zone with the schedule once, and then acted for up to two minutes on that.

## Whose order it is

| option | verdict |
|---|---|
| A reserved prefix of ids | Anybody can type it, and an older command line would not refuse it. It also orphans the orders of 0.4.0 |
| The gateway's own key alone | Two gateways with different keys, or one with a replaced key, could not end each other's pauses, and would say `SUCCESS` all the same |
| A setting that lists the other gateways' keys | The default would stay wrong |
| **Its own key, or a seal** | Taken. The reason of each order is a digest of the source, the signer and the id. It is no secret, but a person's copy of an order does not carry it over. It costs 13 bytes in each order |

## When it is outdated

| option | verdict |
|---|---|
| Compare the order's date with the time of the poll | Needs the clocks of two gateways to agree |
| Put the server's time of the poll in the order | Whole seconds, and an end needs one too |
| **A poll that began after the order was seen** | Taken. One monotonic clock is enough. It costs one more poll when another gateway is ahead |

While the poll cannot be had, a gateway ends nothing that it has not vouched for, gives nothing looser, and brings back nothing that the zone has had.

## One step, then look again

An order that takes effect within 30 s is given alone, and is signed only if the round that dates it shows no limit that the plan did not know. The later ones go in one batch, since a whole list through one box takes up to 74 s.
A zone is looked at when its figures show another limit, so a voided order is back in seconds at no cost in between. Through one box it is still once a minute.

## What the model found

`tests/gateway/test_following.py` runs two gateways, a person and a server in virtual time, against a function that says what the standard asks for at each moment.

- **Wrong guess: that an end stays on the list.** In 4 of 600 histories a gateway that could not poll gave a cancelled limit again every 4 s. The zone had forgotten the other's end, or the gateway had vouched for that end by repeating it. It now remembers disputed ends, and a repeat vouches for nothing.
- In 1 of the next 802, started was said for a limit that a late leftover displaced half a second later. It now waits for leftovers that are due soon.

## Choices that the standard or the issue left open

- A default applies to each mode that has no control, so a control in another mode does not lift it.
- A new control still lifts a person's earlier limit, as the manual has always said. Otherwise one forgotten limit would shut the utility out for good. Within 2 s the stricter holds.
- A limit that no PV system can follow is not confirmed. One that only some cannot follow is, or a single box that only watches would fail every control.
- A 404 is believed of a list only if its link says that it is empty, since controls run out by themselves. A default does not, so there it is believed after 5 s.

## A control that another interrupts

Its rest used to have an order of its own, given ahead. If a person's limit began before that while no gateway ran, the order lifted it.
Now the first order lasts to the control's end and lies beneath the other's, if it begins 10 s or more before that one. The model passed 700 histories, and real hosts kept the person's limit across a gateway's restart.

Still open: a control that is first ordered while the other runs, or just before. Two ways were weighed, and neither was built.

| option | why not |
|---|---|
| Give it first, and then the running one again | A gateway that dies between the two has lifted the utility's stricter limit |
| Date it before the running one | The record and the audit rank a limit by when it was given |

## Tried on real processes

Five points in one DNP3 request, for two zones, were all confirmed in 2.1 s. Unsolicited responses reached a master that never polls. A direct operate that had waited 7 s in a frozen gateway failed, and the later limit stayed. Controls worked at once after each of two rotations.
Of 12 timed set-points that went to two gateways up to 0.7 s apart, 2 got `BLOCKED` from the one that was outrun. It now confirms the other's order, and none of 12 did.

`benchmarks/schedule_drill.py` at `ad4bf4ae`, seeds 7301 to 7310, 180 s each and five at a time on three cores: no claim was untrue. They had 131 controls, 699 responses, 48,504 judged limits of PV systems, and 71 failures of a gateway, the server, a host or the grid process.
A limit is judged only once a gateway has had a poll and 10 s to follow the last change.
