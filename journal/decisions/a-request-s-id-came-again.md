# A scenario's new retirement was acknowledged and never applied

Found by a tester. One edition retired a device, the next left that event out, and a third retired it again. The device stayed enrolled.

**Cause.** A request's id was its place among the events, devices remember ids for good, and `prepare` compared only with the last edition.

**Fix.** The plan lists the requests of all editions with their labels. One that comes back gets its old label, so it is not applied twice, and a new one in a spent place gets a new label.
A fresh id in the tables, as orders have, would have applied a past cut again that was left out once and then put back.
Requests that an edition of 0.2.0 had already left out are on no list.

Test: `tests/cluster/test_changeover.py::test_a_request_has_an_id_of_its_own_whatever_earlier_editions_had_in_its_place`.
