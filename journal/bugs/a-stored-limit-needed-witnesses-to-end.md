# A stored limit could not end while a witness was down

The change that this concerns [was undone](../decisions/a-limit-outlives-its-box.md#why-it-was-undone), with its tests. [A second design](../decisions/a-limit-outlives-its-box.md#the-second-design) has replaced it, and is tested in `agent/test_lasting_limits.py`.

**Found by** a tester, on the day that limits were first stored in `WMax`. With one of two witnesses dead, a roof stayed at 10% under a limit of 80%, and after a resume.

**Cause.** Each value of a cap is first stored on the witnesses, so that a later start knows it for an agent's.

**Fix.** The installer's own value needs no such note. After 5 s `WMax` goes back to that, if the device has no derating, and either the limit has ended or a command can hold it. Otherwise it stays, and `status` says why.

**Left open.** The tester also saw each write of `WMax` move the command that counts from it, for a few requests: by 1.9 kW up and 1.4 kW down in 2 s, at a ramp of 0.5 kW/s. Writing the percentage first only turns the rise into a dip.

**Tests.** `agent/test_lasting_limits.py::test_without_witnesses_it_rises_as_far_as_is_safe_and_ends_at_a_resume`, and the expected failure after it.
