# A command that was killed showed no id

**How it showed.** The independent check stopped `set-capacity --scale` with SIGTERM while one host was frozen. Other devices were changed already, and no id had been printed, so the repeat scaled them twice.

**Cause.** The id was printed only with a failure that the command lived to see.

**Fix.** It is printed on standard error before anything is sent. That also covers SIGKILL, which a signal handler would not.

**Test.** `tests/durable/test_operator_failures.py`.
