# People sign orders with their own keys

**Problem.** Whoever paused a zone needed `operator-key`, from which every secret of the fleet is derived, and `status` showed only `pause 7961e9fc`.

A token already was a signing key with a badge, revocation and rotation. A personal key is a token whose badge also has a scope. Earlier tokens have none, so they gain nothing.

## How a box knows the key

| option | verdict |
|---|---|
| The badge is a fact of its own, and an order names it | The shortest orders. But an order that arrives before its badge is refused, and a machine that fetches after a lost disk would call itself caught up without a pause. Every path would have to sort, and badges would need a sweep of their own. Not built |
| Badges travel with the revocations | The same race, and the list has room for one datagram. Not built |
| **Each order carries its badge, and news leaves out one that the zone has seen** | An order is valid by itself, on any disk. A hearer puts the badge back by two bytes. If it cannot, digests differ and the answer is whole |

A plain order is 88 bytes and one letter. A byline adds 8 bytes and its texts, and a badge about 115. So a person's first order in a zone has three parts, and later ones two, with up to 68 bytes of name and reason.

I had taken a second letter for harmless. It doubled the time of a pause, and broke the promise. `benchmarks/order_faults.py`, seeds 301 to 312, with every order padded to so many parts; the time until all that run are paused, as median and most:

| | parts | links, s | runs with `order not obeyed` | `fsk150`, s |
|---|---|---|---|---|
| no byline | 1 | 8.7, 16.0 | 0 | 1.6, 1.9 |
| a part every 0.2 s, as for other facts | 2 | 15.5, 16.0 | 4 | 3.7, 4.6 |
| | 3 | 16.5, 16.9 | 11 | 6.2, 7.3 |
| all parts in one tick | 2 | 11.7, 16.3 | 0 | 1.9, 3.1 |
| | 3 | 14.2, 16.3 | 2 | 2.5, 4.3 |
| **and their XOR as a spare** | 2 | 8.7, 15.7 | 0 | 1.6, 2.2 |
| | 3 | 10.4, 15.7 | 0 | 2.2, 2.8 |

A longer letter would be simpler, but no message of control may pass 99 bytes.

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
