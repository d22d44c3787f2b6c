# A sound host waited for two dead ones after a plain power cut

**How it showed.** In the independent check's `two-of-six-dead`, seed 53, at 397d71d: all disks were intact and hosts 4 and 5 stayed dead. Host 2 waited for them, while the other three drove. Nothing was lost.

**Cause.** Not found. The grid process had saved host 2 as doubted, so it trusted no tally of it. Half a minute earlier, that host had returned late to a grid process on old data. A device was also installed on it 0.2 s after the last start.

**What failed.** I guessed that the new device, which is decided at once, made its host look partly decided before the witnesses could vouch for it. None of 46 runs in virtual time showed the wait:
with the earlier restore, with a power cut amid a change or an installation, with an installation just after the start, or with that host late too.

**Test.** None yet.
