# A revoked key cannot end an order from after its revocation

**Problem.** A stolen machine can pass on whatever a stolen key signs, even if that key is revoked. The worst of that was an end, a sweep or a higher limit that lifted a crew's pause or a limit, at any later time.

Earlier attempts judged the thief's order by itself, and it can bear any date: see [personal keys](personal-keys.md) and [two offers](a-thief-once-more.md).

**The new idea** is to go by the date of the order that it would undo, which an honest person has signed. A revocation's version is a date too. A key cannot truly have ended an order that was signed after the key's revocation. So a machine that holds such an order keeps it, with 10 s of allowance for the two clocks.
That covers all that would replace or void the order. Otherwise a thief would first sign the same pause with an earlier date.

| case, on 4 boxes and on 3 hosts | before | now |
|---|---|---|
| end, end of a timed pause, earlier signature and then end, sweep, later limit | the order is lost in all 10 | it stands in all 10, and a valid key ends it |
| a true resume from before the revocation, at a machine that missed it | taken | taken |

**Wrong turns.**
- As first written, a machine that was told a repeat after the revocation refused the first signature for good. So a repeat is now dated a second after the first, and an end is not guarded.
- In a store, a refusal would have kept a host from catching up with any peer that had taken the thief's end. So the end counts as void there.
- A rotation's serial number is the date of its beginning, when old keys still counted. The list's version is used instead.

**Cost.** This is the one place where the merge depends on what a machine knows. A machine that lacks the order or the revocation takes the thief's end, and then differs from its peers until a valid key ends the order. `orders` lists the order as in force while any device obeys it, unless the thief has used a sweep or a later limit.
If the signer's clock is ahead of the revoker's by more than the time from the order to the revocation, a machine that missed a true resume stays paused until that is repeated.

**Left open.** The thief can still give new orders with that key, and end those from before the revocation or the last rotation. Only a list of that key's true orders would stop that, and `revoke` cannot see a silent zone.

**Tests.** `tests/keys/test_revoked_ends.py`.
