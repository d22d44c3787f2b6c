# Two customers came back late while a host was frozen

**How it showed.** The independent check's `ieee8500-lost`, seed 61, at 94fd253: two customers were at 1.0511 pu 10 s after the noon step, and back after 12.5 s at most. Their zone takes 14 s to cross. No harm was done, where earlier runs of this drill had pushed a customer to 0.94 pu.

**Cause.** Not traced.

**Test.** None yet.
