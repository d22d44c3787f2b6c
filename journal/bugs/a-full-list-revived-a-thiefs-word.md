# A thief's word counted again once the list of revocations was full

**Found by** a tester, by reading. A test then showed it: a false state of a switch came back on every honest host.

**Cause.** A rotation voids the thief's credential with all the others, so only its name in the list keeps its signed words void. A full list drops such names, and the words are still in the stores.

**Fix.** A machine that sees a list forget a thief keeps the earlier list, and passes it on as it does a rival one. So it outlasts restarts and lost disks, and no format changes.

| option | why not |
|---|---|
| Void all words from before the names were dropped | Honest machines' states would go too, for good if the machine is dead |
| Refuse a revocation that needs the room | A theft cannot wait |

**Cost.** One more fact of about 1 kB each time that names are dropped. Lists of a replaced operator's key are not believed, so after that replacement a restart still forgets what only they named.

**Test.** `test_a_lie_stays_void_when_a_full_list_no_longer_names_its_author`.
