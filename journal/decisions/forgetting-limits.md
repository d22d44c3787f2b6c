# When a limit may be forgotten

**Problem.** Holders forget limits, since a zone gets 288 a day. The store needs a void item to stay void. But a limit given ahead counted as begun once any later date was seen, though its cancellation might still be on its way. The date of a resume counted too, and a reused id had the key of its old end. Five outside cases lost a limit or hung on that. The test asked only that two holders agree.

**Rule.** One relation between two limits, `Span.voids`, from their signed bytes alone. It is transitive, so the result is the same in any order.

| a limit voids another if | why no later message can overturn that |
|---|---|
| it outlasts the other, and its own date or its end's shows that it began | a later end only has a later date |
| the other had lapsed 70 s before its date | a giver's clock is at most 60 s ahead |
| it has ended, and the other is an earlier try under its id that had yet to begin | an end stays an end |

## The key

| option | verdict |
|---|---|
| Let the later date win under one key | The store and the radio merge by the version, whose top bit marks an end |
| A flag in the byte of the kind | Machines on 0.4.0 would obey no new limit during an upgrade |
| **The date is in the key's salt, and 1,000 is added to the ms to say so** | Taken. 0.4.0 obeys it, under another id |

A repeat that cannot see its first try now makes a second limit. The third rule keeps that first try from binding after a cancellation.

## Endless limits that are given ahead

No holder can tell that one has begun, so a stream of them left 289 facts after a day.

| option | verdict |
|---|---|
| Count one as begun after an hour | A host may be down for longer, with the cancellation unseen |
| Each limit names the one that it found begun | The evidence goes when that limit is forgotten |
| **The next giver ends the replaced ones, if it has heard a quorum** | Taken. 4 facts stay, where 3 did. A key that may not resume leaves them |

## Leaps, and dates far ahead

After a leap, a new limit's date is far past a running one's end. An hour's grace was proposed. It fails for a leap of hours, and for any leap if the new limit seems to outlast the old.
So a limit may carry a `shift_s`, which is added to its times only to rank it. The giver takes the latest limit's, less the leaps since. The same field lets a limit follow one that is dated years ahead and still keep true times. 0.4.0 cannot read such a limit, and says so.

My first shift went back to 0 whenever no timed limit was left, and was exact to the second. After a wrong date, 51 of 20,000 histories then ranked a repeat below its first try. A shift for a wrong date now stays, and is in whole minutes.

## Measured

`tests/orders/limit_model.py` has a model that forgets nothing. Its histories have reused ids, lost first tries, leaps of 4 s to a day, clocks an hour ahead at a resume, and a date 7 years ahead. Each is delivered in three random orders with repeats, to two holders and a store. 0 of 20,000 differ.
