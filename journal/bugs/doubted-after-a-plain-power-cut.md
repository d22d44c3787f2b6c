# A sound host waited for two dead ones after a plain power cut

**How it showed.** The independent check found it in `two-of-six-dead`, seed 53, at 397d71d: all disks were intact, hosts 4 and 5 stayed dead, and host 2 waited for them. Nothing was lost. The seed does not repeat it. A client that repeats an installation while six real hosts come back without two did, in 11 power cuts of 12.

**Cause.** An installation needs only the hosts' ledgers, and so could come into force just before the last tally arrived. Its device was decided at once. A host that is decided in part is in doubt, since the new device's changes could hide a loss in the sum, and nothing vouches for a host in doubt.

**Fix.** The witnesses vouch first, and no device is decided until enough hosts have answered for that. Then none of 12 power cuts left a host waiting.

**What failed.** 46 runs in virtual time did not show it: there a tally always arrives before an installation's round trips are over. To vouch first is not enough by itself, as the last tally may come a tick later still.

**Test.** `test_a_device_that_is_installed_as_they_come_back_puts_no_host_in_doubt` holds the tallies back.
