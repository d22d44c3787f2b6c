# One check of an order

**The problem.** Machines took whatever was rightly signed. One order crashed its hosts for good, and another ended a crew's pause.

**The choice.** The bounds are in `control/orders/bounds.py`, and are asked by whoever signs and by the desk. They are not part of `admits`: machines of two releases would then disagree for good about what a zone holds.
So a bad order may still be stored, by an earlier release. With unsound terms it binds nobody and can be ended. A pause or an opt-out is always obeyed, whatever its terms or length.

| option | why not |
|---|---|
| Refuse every order that is dated ahead | Tried. It failed the two tests of a clock that was never set, which must still take a timed pause. Hosts refuse limits and personal keys' timed orders. Boxes only put off limits. |
| Refuse a second author of a held order | Two gateways with different keys give the same order at once, and the second would report a failure. The desk keeps the first in its place. |
| Send the held order again in a repeat | Its author may have been revoked since. The repeat is signed anew, and dated after the first. |

**Left.** A box that has yet to hear a timed order takes a namesake that is dated ahead, since it cannot trust its own clock. Gossip then spreads that one, and it ends the first early. It takes a key that may give that order, and a crafted request.
