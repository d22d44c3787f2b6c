# A switching was taken for a bad sensor

**Found by** a review of the known issues, on the IEEE 123 with 20 devices.

**How it showed.** After a transfer 14 customers stayed down to 0.935 pu, and their zone kept its reserve.

**Cause.** One device saw a jump of 0.025 pu, and its two far neighbors saw too little to tell of. A jump that nobody shares is doubted for minutes, and counts for no reserve. The news of the switch did not end that doubt. Nor did the zone count as rewired, since it had no device in the section that moved.

**Fix.** On an imported feeder, a switching rewires all zones of its sources. A second after its meter can have shown that, a rewired lane stops doubting its latest jump, if that is under a minute old. An older doubt stays.
The zone now gives all that it has. That is too little, so the customers stay out, as "short of capacity".

**What failed.** Ending the doubt at once. In seed 9412 with a transfer, the zone was then late for longer and pushed buses out of band.

**Still open,** both with `--zones section`. With 40 devices, a guardian's margin is 0.002 pu too small after a transfer, and a customer stays at 1.0501 pu until a tap comes. With 80, a zone of two spends its reserve on a bus that a regulator holds low. No fix was tried for those.

**Test.** `test_twenty_devices_give_all_that_they_have_after_a_transfer` in `tests/switching/test_section_zones.py`.
