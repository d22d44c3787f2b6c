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
- A limit is not confirmed if an engaged PV system cannot follow or store it, or if none is engaged. A box that only watches fails no control. At first one roof that followed was enough, which was wrong.
- A 404 is believed of a list only if its link says that it is empty, since controls run out by themselves. A default does not, so there it is believed after 5 s.

## A control that another interrupts

Its rest used to have an order of its own, given ahead. If a person's limit began before that while no gateway ran, the order lifted it.
Now the first order lasts to the control's end and lies beneath the other's, if it begins 10 s or more before that one. The model passed 700 histories, and real hosts kept the person's limit across a gateway's restart.

Still open: a control that is first ordered while the other runs, or just before. Its rest is ordered ahead, and lifts a person's limit that no gateway has seen in time.

| option | why not |
|---|---|
| Give it first, and then the running one again | A gateway that dies between the two has lifted the utility's stricter limit |
| Give it as a standing limit, which lies beneath all others | A standing limit has no end, and hosts refuse one that has |
| Date it before the running one | Tried in virtual time: see below |
| **Look every second for the 30 s before the rest begins** | Taken. It needs a running gateway, and misses a limit that comes after the last look |

[The patch](a-control-dated-beneath-another.patch) dates the order 1.5 s before the running one, once its control has begun. In 400 histories two controls overlapped, the gateway died at a random time, and a person then gave a limit of 0.

| the person's limit was lifted | today | with the patch |
|---|---|---|
| the gateway outlived the control's start by 5 s | 295 of 295 | 22 of 295 |
| it did not | 105 of 105 | 102 of 105 |

It gave 1,012 orders for 800, and passed 102 histories of the model. It is not taken, for two reasons.
The record would get an order at a time that a rolling audit has already judged, and a restore would take it for one that the backup holds. And no dating helps once the gateway is dead before the control begins.
The whole cure is a limit that ranks by one time and begins at another, which changes the signed format.

## Tried on real processes

Five points in one DNP3 request, for two zones, were all confirmed in 2.1 s. Unsolicited responses reached a master that never polls. A direct operate that had waited 7 s in a frozen gateway failed, and the later limit stayed. Controls worked at once after each of two rotations.
Of 12 timed set-points that went to two gateways up to 0.7 s apart, 2 got `BLOCKED` from the one that was outrun. It now confirms the other's order, and none of 12 did.

`benchmarks/schedule_drill.py` at `ad4bf4ae`, seeds 7301 to 7310, 180 s each and five at a time on three cores: no claim was untrue. They had 131 controls, 699 responses, 48,504 judged limits of PV systems, and 71 failures of a gateway, the server, a host or the grid process.
A limit is judged only once a gateway has had a poll and 10 s to follow the last change.

With each host watched by itself, seeds 9201 to 9212 failed three times: once by [the check's fault](../bugs/schedule-check-misdated-a-slow-look.md), and twice for [a control that was dropped near its end](../bugs/control-dropped-near-its-end-was-called-superseded.md).
At `8d0b45c02`, seeds 9301 to 9312 were clean, 180 s each and three at a time on three busy cores. They had 85 failures, and all 185 "started" were judged.

A zone's turn still ends after one order while others wait. That acts only in a cell of over 1,024 zones, where a wave of later controls would otherwise hold up the next wave's first for 15 s. It was kept on that reasoning, and not measured.
