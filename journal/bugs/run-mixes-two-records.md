# A `Run` mixed two runs

**How it showed.** A test of the operator's tools simulated two rules into one folder. The first `Run` gave its own summary, and the second's voltages.

**Cause.** It keeps its summary and series, and reads the rest from disk when asked.

**Fix.** Before it reads, it takes the folder's lock and checks that the record is still its own.

**Not taken.** Holding the lock for the life of a `Run` would refuse a notebook's cell that is simply run again.

**Test.** `test_a_run_whose_folder_is_used_again_gives_nothing_of_the_later_one`.
