# Two more attempts on a thief, and what was not tried

Both were prototypes on the real classes, in virtual time. Neither is in the product.

## A revoked key's orders, through a stolen box (K50)
**Tried:** a box takes such an order only once two neighbors have offered it. 40 boxes in a row, for 120 s with no loss. The table has how many then hold the order.

| each hears | the thief alone has it | the last box has lost its disk | three in the middle have | half have missed it |
|---|---|---|---|---|
| today, any of these | 40 | 40 | 40 | 40 |
| 1 place each way | 1 | 39 | 37 | 20 |
| 2 or 4 places | 1 | 40 | 40 | 40 |

It stops the thief. But a true pause no longer crosses a single link once its author is revoked, and a rotation voids every author. Under `--broadcast` a thief can also offer it in two names.
**Next:** let `revoke` sign, for each zone, which of that key's orders stand. A sweep has nearly that form.

## Recorded frames (K57)
**Tried:** a frame counts only once its sender's start has answered a greeting, and never by its date. 40 boxes start together, and each sends a frame every 5 s, for 300 s.

| | 95% of pairs hear each other after, s | bytes of greetings, beside 146,000 to 148,000 of frames |
|---|---|---|
| today, no loss | 32.5 | 21,765 |
| tried, no loss | 34.5 | 22,191 |
| today, each direction loses 0 to 95% | 81 | 26,331 |
| tried, the same | never | 75,548 |

Without loss it is free, which I had not expected. With uneven links, loss raises traffic and boxes stay deaf to each other. That is worse than a few stale frames from a box whose clock is wrong.

## Not tried again
- **Frames in another's name (K44).** The [cost of signatures](one-stolen-box.md) stands, and a box can tell the same lies in its own name. What could outlast the revocation was a switch's state, and that is [mended](signed-switch-states.md).
- **A box that stops its neighbor (K45).** Greetings, claims and records would all need the seal. Any one that lacks it is enough for a thief.
- **Relayed figures (K95).** Relays add the figures up, so a check needs each box's own.
- **A crafted order with another's id.** The signer chooses the 32 bits of the key. Disks and the store have no room for a longer one.
- **A revoked key's pause at a start.** To refuse it would also refuse a crew's pause on an island.
