# A lone box stopped for a neighbor that was mounted but not installed

**Found by** a tester, on real processes: the roof exported freely under a limit of 0 until `install` was run for the neighbor.

**Cause.** A box restarted to take as its witness any planned neighbor that it heard. A box that awaits `install` greets, but answers nothing about records until two of its planned neighbors have told it their revocations. So the restart waited for a witness that could not answer.

**Fix.** A box asks a newcomer for its epoch, and takes it only once that has answered. It asks at gaps that grow to 10 s, and only while it still hears the newcomer.

| option | why not |
|---|---|
| Go back to the earlier witnesses after 10 s | The box would hear the newcomer again, and lose 10 s of control in each round |
| Let a box that has not caught up serve as a witness | A revoked box could use it, and a neighbor of an earlier release would still not answer |

**Cost.** An image from when a box was alone now goes on alone unless a neighbor answers it, where a greeting used to stop it. They differ only if that neighbor has just started and hears no other of its three or more witnesses.

**Test.** `test_it_goes_on_beside_a_newcomer_that_answers_nothing_as_yet_and_tries_it_sparingly`. The tester's script shows 0 s past the limit.
