# A restarted agent was slow to drive again

In `pilot-noon-faults` one took 11.7 s. That run's logs are gone, so its cause is inferred. In virtual time the only long stage is `COLLECTING`:
a start waited 5 s for a neighbor that was down or starting too, and up to 30 s for one that went down in mid-briefing.

That wait is for the neighbors' records, so that the next disk may be replaced once the box answers. Its own record is safe by then.
So it now drives while it collects, and only its answers wait. One more run of that drill took 6.5 s at most.

Test: `test_a_start_drives_while_it_waits_for_a_neighbor_that_is_down_but_answers_only_then`, in `tests/durable/test_four_boxes.py`.
