# A switch's state carries its reporter's signature

**Problem.** Any host could put a false state into its cell's store, for any zone, and that outlasted its revocation (K48, K49). On boxes a recount ended most lies, but could also take back a true state (K52). [Earlier attempts](further-attempts-on-a-thief.md) were dropped for being slow.

| option | verdict |
|---|---|
| A quick unsigned state, and a second fact with the signature | Not built. To go back, a recount must outrank the lie, and a switch's own reports, which are dated by the clock, could then never win again. An unsigned state could still be planted anywhere |
| One key for each author | Not built. 0.4.0 would not obey such facts in a rolling upgrade |
| **The signature inside the value, which still ends in the state. Each machine keeps every author's latest word, and drops the void ones** | Taken. 0.4.0 obeys and relays these as they are |

- **Who signs.** `fairvolt switch` signs with the token, in the field `stored`, which 0.4.0 already accepts. It does so only if every machine that answers is new. Otherwise the machine that is told signs.
- **Unsigned states** from 0.4.0 are signed by the hearer as hearsay, which the next revocation of any machine ends. So no teller has to be authenticated, which `--broadcast` could not do. Hosts refuse them once every host of that map has stated that it signs.
- **At an upgrade** a machine signs what its disk has. The price is that a lie which is in force at that moment stays.
- **The store admits everything,** since hosts must admit alike. They vet what they read. A lie with the highest stamp blocks its key for good, so each host keeps the words in a statement of its own.
- **A drained host is revoked as a rule,** which stopped the last attempt. The hosts that take over now sign its words.
- **A voucher** (`IN_SERVICE`) counts only up to the version of a state that stands.

## Cost
`python -m benchmarks.trials.signed_switches 770100 18 none fsk150`: 18 transfers of `brief`, with three rival signatures on each report. Medians over the seeds, in seconds from the first controller that has a state.

| channel | states | half have it | 95% have it | longest spell | seeds that keep every promise |
|---|---|---|---|---|---|
| none | unsigned | 0.3 | 0.9 | 1.3 | 17 |
| none | signed, 5 letters a second | 0.4 | 3.1 | 1.4 | 16 |
| none | the same, with one signer | 0.4 | 3.0 | 1.3 | 16 |
| none | **signed, a state counts as one letter** | 0.4 | 1.8 | 1.4 | 17 |
| `fsk150` | unsigned | 0.1 | 0.4 | 1.5 | 18 |
| `fsk150` | **signed, 5 letters a second** | 0.4 | 2.9 | 1.4 | 17 |
| `fsk150` | the same, with one signer | 0.4 | 2.2 | 1.4 | 18 |
| `fsk150` | signed, a state counts as one letter | 0.4 | 3.0 | 1.8 | 18 |

A state takes three letters and a spare, where it took a part of one. The earlier attempt took 5.4 s on other seeds, with no spare and with the parts sent apart.
I had guessed that rival signatures were the main cost. Without a channel it was the limit on letters.

**Open:** `simulate` and the campaign have no keys, so they show the unsigned times.
