# A holder vouched for other content

**Showed.** After an inverter went back, version 1005 was made twice, and holders of the first said that they had the second.

**Cause.** A summary was matched by its version alone.

**Fix.** A holder compares the summary, which ends in the record's checksum, and otherwise asks for the whole.

**Test.** In `tests/durable`: `test_lost_copies.py`.
