# SIGTERM after `prepare` booked no accounts

**Found** by a rerun of records/edition-stops-derated-kwh, of the outside check of 0a5b6a60. It found no `accounts/` after the stop.

**Cause.** [Our own fix](../decisions/restart-waited-for-the-compiler.md) took a later edition in the folder for proof of a restart, and skipped the audit. A stop cannot know what follows it.

**Fix.** Every SIGTERM gets the same brief audit. That made two older faults likelier, which are mended with it:

- The audit wrote by path with no lock, so a start that shelved the record meanwhile could have got the last edition's accounts. It now holds the writers' lock, and checks whose record it has. A start that waits for that lock knocks, by touching `scenario/`, and the audit ends, also that of a Ctrl-C. The shelf is sealed later, beside control.
- Its limit was of processor time alone, so a frozen `check` with a region's lock held up a restart for good. It now ends after 20 s.

**Cost.** A supervisor that waits for the exit starts a new edition as late as any other restart. In processor time, with the imports, that was 0.7 s for 20 s of 24 devices, 1.5 s for 260 s of 600, and 2.0 s for 120 s of 3,000; the limit is 5 s.
A grid process that is frozen in its audit holds up a new edition's start, as one that is frozen earlier does.

**Tests.** `endless/test_closing_verdict.py`, which replaces a test of the special case with mocks, and `test_cpu_limit.py`.

A tester then measured more: a supervised restart of 24 regions on a new edition stood still for 9 to 11 s on a busy machine, against 5 to 6 s with the special case. That is a known issue, since accounts cannot be replaced.
