# Knowing a repeat after many changes

## Problem
A record held the hashes of its last 64 request ids. A `scale` of 0.5 repeated after 64 later changes halved the rating again, and a
repeated `retire` undid a later enrollment. With bounded memory and ids that the client chooses freely, a new id and a forgotten one
look alike. So something must be refused, and the question is how seldom.

## Options
Only the last was built. The filter's figures are calculated.

| option | why not, or why |
|---|---|
| After 64 changes, demand the version that the client last saw | Exact and tiny, but every client written from the first release's docs stops at its 65th change. |
| Refuse only a `scale`, as the others can be repeated safely | They cannot: a late `retire` or `kva` overwrites what came after it. |
| A Bloom filter of forgotten ids in the record | 320 bytes are left in a record's 16 parts. That wrongly refuses 0.2% of new ids after 200 forgotten ones, and most after 1,000. A script that sets a limit every five minutes would begin to fail within a day. |
| An exact log on the controller's own disk | Exact until that disk is lost, and then it refuses for ever. |
| **Keep every 64th record as a page, and point to it from later ones** | A page is an ordinary record, so storing, copying, checking and fetching it took no new message and no new table. |

A request waits while a missing page is fetched. Only if that fails, or beyond 256 pages, is an unknown id refused. Then `seen_version`
lets a client show that its request is younger than the gap, so the command line never meets the refusal.

## What it costs
About 8.4 bytes for each change on each holder, up to 170 kB for a device. Each check of a record's copies also checks one page, in turn.
Without that, losing the three disks one after another would lose the pages, though never the record.

A record of format 1 with all 64 hashes may have dropped some, so it counts as a gap. One with fewer is whole.

## Refusals are remembered too
On agents the highest rating is the inverter's own, so `scale = 1.12` is often refused. The independent check then saw a delayed repeat of such a request
arrive after a cut to half. It now fitted, was acknowledged, and raised the device past the cut, though its sender had been told that nothing changed.
We had assumed that a refusal depends on the request alone.

| option | why not, or why |
|---|---|
| Refuse every `scale` above 1 | Stateless, but a script that halves and doubles a rating stops working, and the limit on `kva` changes too once the nameplate is read. |
| Remember refused ids in memory | The repeat that was seen had hung on a frozen twin, and reached the next start. |
| Store the id as refused | A user could not correct a slip of units under the same ticket number. |
| **Store a change of nothing, whose id is made from the request's hash** | No new format or message, and only that very request stays refused. |

Only the last was built. A refusal now takes as long as a change, uses a version, and is "try again" where a change would be.
A device whose record is lost everywhere refuses without storing, since storing would reseed it.
The audit had to learn of this: it took the refusal's version for a later `enroll`, which fits a change of nothing, and then had no cause for the real one.
