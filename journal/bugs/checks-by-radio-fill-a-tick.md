# Checks of copies by radio filled a host's tick

**Found by** outside testing, as a lead: with 3,000 installations on one bus, a host's step stayed near 100 ms.

**How it showed.** On three real hosts the step rose from 8 to 55 ms and more, and commands were late. After 314 installations the command hardly advanced.

**Cause.** A device whose neighbors are on fewer than two other hosts checks its copies by radio. If nobody answers, one check floods two hops seven times, and it is repeated every minute for ever.
Installed devices join the host of their nearest neighbor, so almost none of the 3,000 could get an answer. The same happened to every changed device while one of its backup hosts was down.

**Fix.** A host begins one such check a second, and may save up 64. The lists between hosts still check every record. A backup host that says that it lacks a copy is sent one, whether or not there is room on the radio.
All 3,000 were then enrolled in 93 s, and the step was 16 ms afterwards.

**Cost.** On a host with hundreds of such devices, a copy two hops away is made later. Only an island needs that one.

**Test.** `tests/durable/test_many_changed_devices.py`: 15,885 letters in 10 s became fewer than 1,200.
