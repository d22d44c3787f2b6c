# A refused `engage` came back

A probe that refused before its first write stored nothing, so the record still named the request. Only memory knew that it had been probed for, and after a restart a repeat engaged.

Storing it in the driver would leave a crash between the two, and a probe cut short by a restart. So the rule is where the answer is made: no `engage` is
refused while the record names it. It is withdrawn first, and answered "try again" until then.

Test: `test_an_engage_that_the_probe_refused_is_still_refused_after_a_restart`.
