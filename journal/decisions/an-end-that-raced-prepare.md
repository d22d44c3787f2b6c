# A test's end raced its `prepare`

`test_a_cluster_that_has_ended_is_prepared_again` failed once on a very busy machine. Its output is gone, so the cause is inferred: it gave `prepare` and a stop 12 s before the scenario's end.
The end is now far off, and the stopped grid process's saved tick is moved up to it. It asserts what it did before.

`test_generations.py` hung once too. That did not recur in 36 runs, twelve at a time on three cores, and reading the exchange of greetings showed no way to it.
