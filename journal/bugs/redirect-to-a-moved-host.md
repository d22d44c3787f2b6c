# Redirects named a moved host's old address

**How it showed.** A test of the hosts moved one to a new port. The others followed it over UDP, but redirected to the old port, and the scenario's requests never reached it. After a grid process had moved, unknown names got 503 for good.

**Cause.** Only the endpoint learned of the move.

**Fix.** The endpoint lists its peers' moves, and the redirects, the lookup of names and the scenario's operator use them. A process that is no peer of the moved one still goes by its list.

**Test.** In `tests/cluster/test_grid_mishaps.py`: `test_redirects_and_the_scenarios_operator_follow_a_host_and_a_grid_process_that_have_moved`.
