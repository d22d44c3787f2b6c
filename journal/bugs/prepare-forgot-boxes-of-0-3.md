# A second `prepare` made a silent box of 0.3.0 drop orders

**Found by** a tester, and listed as a known issue with no test.

**Cause.** A box of 0.3.0 drops an order that names its author. So in a pilot of that release, the command leaves the author out while a box is silent. It told such a pilot by a field that its plan lacks, and any later `prepare` added that field.

**Fix.** In such a pilot, `prepare` asks the boxes. The new plan says `may_run_0_3` until every box that the table lists has answered as a later release does.

**Cost.** One round of calls, in those pilots only. While a listed box stays dead, orders of its zone carry no author.

**Test.** `orders/test_pilots_of_0_3.py`.
