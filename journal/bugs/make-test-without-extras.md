# `make test` failed in a fresh clone

**How it showed.** Trying the README's commands in a fresh clone: two files of tests failed to load, for want of `pymodbus`.

**Cause.** `make test` installs only the extra `test`, and those two files lacked the skip that the other tests of agents have. CI never saw it, since `make lint` comes first there and installs every extra.

**Fix.** Both files skip without the extra `sunspec`.

**Test.** `.ci/run` collects every test in an environment that has only the extra `test`.
