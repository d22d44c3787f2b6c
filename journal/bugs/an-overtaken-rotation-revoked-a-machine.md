# An overtaken rotation revoked a machine

**Found by** trying to break [another fix](two-rotations-with-one-serial.md). One folder's rotation began, and another's began and ended meanwhile. A host that the second had renewed was silent for the first, and was shut out. That fix alone would have done the same to rotations of one second.

**Cause.** The slow rotation listed the host as behind, with its least serial number. That was by then the quick one's, and an exception that is not below the usual means "revoked".

**Fix.** A machine that a rotation at least as late has renewed gets no exception.

**Test.** `tests/keys/test_two_folders.py::test_rotations_at_once_shut_out_no_machine_that_only_one_has_reached`.
