# A new reserve left full discharge in force for 2 s

**Found by** the outside check of 0a5b6a60, as a lead.

**Cause.** The reserve left the battery no room to stop, and the ramp allowed no step to 0. With no safe command, the one in force was left to expire.

**Fix.** Against an ordered reserve, the next step down the ramp is always allowed, as far as the owner's floor has room for it. To allow that step against any floor would be unsafe: each command lives 2 s more if its controller then dies.

**Cost.** One comparison for each battery and tick; not measured.

**Test.** `test_a_reserve_ramps_a_discharge_down_as_soon_as_a_pause_does`.
