# People sign orders with their own keys

**Problem.** Whoever paused a zone needed `operator-key`, from which every secret of the fleet is derived, and `status` showed only `pause 7961e9fc`.

A token already was a signing key with a badge, revocation and rotation. A personal key is a token whose badge also has a scope. Earlier tokens have none, so they gain nothing.

## How a box knows the key

| option | verdict |
|---|---|
| The badge is a fact of its own, and an order names it | The shortest orders. But an order that arrives before its badge is refused, and a machine that fetches after a lost disk would call itself caught up without a pause. Every path would have to sort, and badges would need a sweep of their own. Not built |
| Badges travel with the revocations | The same race, and the list has room for one datagram. Not built |
| **Each order carries its badge, and news leaves out one that the zone has seen** | An order is valid by itself, on any disk. A hearer puts the badge back by two bytes. If it cannot, digests differ and the answer is whole |

A plain order is 88 bytes and one letter. A byline adds 8 bytes and its texts, and a badge about 115. So a person's first order in a zone takes three letters, and later ones two, with up to 68 bytes of name and reason.

The byline lies before the signature, with the time inverted, so of two who sign the same order the earlier wins wherever they meet. A repeat therefore needs no special case.
Two bytes after the signature give the byline's length. They cannot be mistaken, since the last byte of an Ed25519 signature is under 128.

## A revoked person's orders

| option | verdict |
|---|---|
| They become void | A crew's pause would lapse when its dispatcher leaves, and a void resume would bring a pause back on some disks and not on others |
| `revoke` signs them again with the operator's key | It cannot see a silent zone, whose acknowledged pause would be lost |
| Machines refuse them on the radio once they know of the revocation | A wiped box never gets its pause back, and digests differ for good |
| Void if signed after the revocation | A thief writes any date. An honest order in the seconds that the revocation takes to spread would be acknowledged and then lost |
| **They stay, and the API takes no new one** | Facts still merge in any order, since whether one is admitted never changes |

The price: a stolen key together with a stolen box that is not revoked can still give orders, within the key's scope. A machine that has just started holds up people's orders until it has heard of revocations, as it does changes.

## Holes that a scope alone would leave

- A fact's key has 32 bits, which its signer chooses. An opt-out under a pause's key would have ended the pause. The API refuses that.
- A device obeys its opt-out whichever zone that names. So the device's own machine holds the key's zones against the device's.
- A sweep voids any order, so it takes a key for `all`. A zone where only limited keys give orders is not swept.

Tests: `tests/orders/test_bylines.py`, `tests/keys/test_personal_keys.py`.
