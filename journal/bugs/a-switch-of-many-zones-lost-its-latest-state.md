# A switch of many zones lost its latest state

**Found** by a tester, reading the limits of the [signed states](../decisions/signed-switch-states.md). It was never released.

**How it showed.** Five real hosts ran two tied feeders with a zone for each of 400 devices. After the switches' own reports, `fairvolt switch S1 closed` was acknowledged, and 307 controllers then took S1 to be open. `fairvolt switch tie open` was never acknowledged. With 100 zones both worked.

**Cause.** A machine keeps 1,700 bytes of words on a switch, and its own word goes last. Each word lists the switch's zones, at two bytes each. Over 326 zones only one word fitted, so the machine's own old word pushed out every later one. Over 751 zones none fitted.

**Fix.** In memory, a word's zones do not count toward that room. Only the note on disk is still cut to 1,700 bytes, and the latest state is saved beside it as before.

| option | why not |
|---|---|
| Always keep the highest word | A thief's large word would then crowd out the truth, on any switch |
| Write the zones once in a note | It changes a stored format, and 900 zones and one word would still not fit a box's note |

**What is left.** On a switch of over 326 zones, a machine that restarts while a thief's lie is on top falls back to its own last word after the revocation, and not to a later one of another machine.

**Test.** `tests/keys/test_many_words.py`.
