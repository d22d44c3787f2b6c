# `Solve snap` stopped an import

**How it showed.** A script that 00ae572 imported was refused: `Object Class "snap" not found`.

**Cause.** OpenDSS reads a bare word after `Solve` as its first option, a class, and we passed it on.

**Fix.** Only named options of `Solve` are passed on.

**Test.** `tests/opendss/test_as_written.py::test_a_stray_word_after_solve_is_passed_over`.
