# Zones were "ok" beside a dead host

**Found by** the outside check of 0a5b6a60: `clients/upgraded-dashboard-ok-with-dead-host`.

**Cause.** An early folder has no `zones.json`, so a silent host counted as having no devices.

**Fix.** The fleet is `unseen` while any process is silent, and so is every zone while the zones of that process are unknown.

**Test.** `test_a_silent_host_whose_zones_are_unknown_leaves_every_zone_unseen`.
