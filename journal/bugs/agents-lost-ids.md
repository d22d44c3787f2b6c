# An agent forgot the ids of requests

A test of the agents found these, with real processes. In the first two, the repeat of an old `release` undid a later `engage`, and with it a cut.

**A release that got 503.** It is obeyed at once. What was stored afterwards had its effect, but not its id. Now the next proposal is always the release itself, and other changes wait behind it.
Putting both requests into one version would not do: the first might complete a page, which would then never be stored.

**Disks replaced in turn.** A box answered as soon as it held its neighbors' records, but pages of ids followed only with the checks, and it did not wait for its own either. So the next disk went with the last copy.
Now it collects them too before it answers (`page_collection.py`). It sees for itself which are missing, so a kept disk costs no message.

| option | |
|---|---|
| Wait for the owner's checks to bring them | They run only while its radio is free, so under load never, and a lost page could not be told from a slow one. |
| The owner withholds its last word until then | That word also gives the witness its vote, so a long history would stop its neighbors' starts. |
| **The new box asks for each page** | Answers have their own budget, and a denial ends the wait. It takes two new kinds of message, which an earlier release drops. |

**Cost.** A new disk answers 1.5 s later for each page of a neighbor, which is 32 cuts, and more under loss. It drives meanwhile, and obeys what it is sent. A page that nobody sends is waited for 30 s.

**A refused `engage` was acknowledged** at a repeat, once another had passed: the answer came from the present mode. An `engage` that finds the box released now leaves a mark among the ids, and any before that mark is refused.
Marking the refused one instead would miss a second `engage` that had joined its probe. For the same reason none is refused while the record names any.

**Tests.** `tests/durable/test_agents_ids.py`.
