# A valid raise was refused at a start

Until the driver had read the nameplate, the limit was taken to be the commissioned rating. A raise that arrived in that moment was refused, and a refusal is stored for good.

The limit is now unknown until then, and a request that only the nameplate can decide gets "try again".

Test: `test_a_raise_waits_for_the_nameplate_unless_it_needs_none`.
