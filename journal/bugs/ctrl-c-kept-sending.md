# Commands went on sending after Ctrl-C

**Found by** the outside check of 0a5b6a60: `clients/ctrl-c-keeps-sending`. A device was retired 11 s after "interrupted".

**Cause.** Only the main thread gets the interrupt, and Python waits for the other threads, which went on trying.

**Fix.** While a command sends, Ctrl-C replaces the process with a shell that prints its advice. Each such command was already safe to kill.
To print first and then exit still let a request out, in 1 of 18 runs on busy cores.
A flag for the threads was rejected by reading: each loop would have to look at it, and a call that is still connecting would send all the same. **Cost:** none.

**Test.** `test_nothing_is_sent_after_ctrl_c`.
