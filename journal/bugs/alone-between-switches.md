# A device alone between switches obeyed another section's pauses

**Found by** a review of the fix for `core/installed-device-on-wrong-side-of-switch`. After a transfer it was in the wrong zone.

**Cause.** An installed device is on no map, and followed the nearest one that is, even across a switch.

**Fix.** Its installation names the last switch before it, and the map gives the zone behind that. If the device that it follows is in another, it keeps the settings that it was installed with.

**Tried.** Its bus's name, but maps have no names of buses, since those are other people's homes. Refusing the installation would shut out the first home of each new street.

**Left open.** An installation of an earlier release names no switch, until the next `prepare` puts it on the map. Only the grid process could name it, and its stored lines are what hosts have synced, so it cannot add to them. The upgrade's steps ask for that `prepare` anyway.

**Cost.** One more name in each installation on a feeder with switches.

**Test.** `test_a_device_that_is_alone_on_its_side_of_a_switch_obeys_the_zone_of_its_own_bus`.
