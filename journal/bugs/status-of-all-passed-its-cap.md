# `status --all` failed where devices had many orders

**Found** by outside testing. With 288 waiting limits, a host's list of 7,500 devices is over 300 MB. The command read 64 MiB, and called the rest no answer.

**Cause.** Each device repeated its zone's orders.

**Fix.** A status may name an earlier device that had the same orders in that tick. An answer that is still too long says so.

**Left.** A table whose zones' devices are not near each other shares fewer lists.

**Test.** `tests/orders/test_large_answers.py`.
