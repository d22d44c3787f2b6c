# A change that was made was called refused

**Found by** the outside check of 0a5b6a60: `clients/refused-but-applied`. Beside a handover from another folder, up to 130 of 600 devices were halved and called "refused".

**Cause.** The answer was lost as the host began again, and the repeat got a 307, which the client took for a refusal.

**Fix.** A 307 is always "try again". To refuse only where this command had sent nothing would still be false for a repeat with `--id`.
**Cost:** on an outdated folder, a device that has moved takes the whole `--timeout`, and gives exit 3 in place of 1.

**Test.** `test_a_device_that_moves_between_two_attempts_is_not_called_unchanged`.
