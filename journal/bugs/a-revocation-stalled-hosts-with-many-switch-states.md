# A revocation stalled hosts that held many states of switches

**Found** by a tester, on five real hosts with 1,140 devices. It was never released.

**How it showed.** A script told every host the states of 1,800 switches, as the manual describes. The revocation of an unused token then made all hosts skip 15 to 25 ticks at once, and a command lasts 20. With 1,000 states they skipped 12 to 16. A restart of a host took 14 s.

**Cause.** After any revocation a machine asked again who the author of each word was. That checks a signature, and five hosts' words on 1,000 switches outgrow the cache of 4,096.
A start checked each word once for every host that had stated it. It also signed and spread its own statement anew after each word that it read.

**Fix.** A word that is held is not checked again. A revocation goes by badge and teller alone, so one word from each such source stands for the rest. A host saves its statements once it has read the store's changes.
On the same hosts, the revocation now skips no tick, and the restart takes 5.5 s (one run each).
A larger cache would have let any peer fill the memory with false words.

**Test.** `tests/keys/test_many_words.py` counts the checks and the statements.
