# A machine that had moved kept a certificate for its old address

**Found by** the outside check of 0a5b6a60, by reading. The manual says that `prepare` renews it, and `curl` would refuse the old one. `prepare` also said to copy the whole folder to each machine, though that holds `operator-key`.

**Cause.** It issued only the credentials that were missing.

**Fix.** It signs the certificate anew, for the same key and serial number, so a revoked machine stays so. Its advice leaves out `operator-key`.

**Test.** `test_preparing_again_puts_a_new_address_in_the_certificate`.
