# A refused installation was accepted when it was repeated

**How it showed.** A test of the hosts filled the grid's disk. One `barn` got 503 and another 409. After a restart the second got 200.

**Cause.** A name counted as taken from the moment that it was in memory, also toward other grid processes.

**Fix.** Both refusals wait until the first installation is stored.

**Test.** `test_an_installation_that_is_not_stored_yet_is_no_reason_to_refuse_another`.
