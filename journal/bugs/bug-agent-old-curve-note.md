# After an upgrade, the installer's curve passed for another client's

**Found** by a tester: upgraded-curve-taken-for-anothers. A pause and a resume lost the standby curve, and a cut to 898 var then left 2443 var with the box stopped.

**Cause.** A note of 0a5b6a60 has no `VRefAutoTms`, a reading has, and whole curves were compared.

**Fix.** What was not noted is no difference. To compare only the noted keys would have hidden any new curve where none was found.

**Test.** `tests/agent/test_as_found.py`.
