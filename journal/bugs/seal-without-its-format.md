# One flipped bit in a ledger's format stopped its host for good

**How it showed.** A test of the hosts turned the 2 in the seal of `epochs-0.jsonl` into a 3. The host exited with 2, which nothing restarts.

**Cause.** The checksum did not cover that number.

**Fix.** It covers the number of any format after 2, so no file has to change.

**Test.** `test_no_flipped_bit_of_a_seal_passes_for_a_later_format`.
