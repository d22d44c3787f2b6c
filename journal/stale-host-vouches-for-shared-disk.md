# A host that had long been down vouched for an old shared disk

**How it showed.** After a power cut, a grid process and a host came back on an old disk, beside a host that had been down since before the backup. The others came late. A change was lost, and an installation's id was given again.

**Cause.** Any second host counted as a witness. And once the grid process had plainly gone back, a host was still trusted if no other had shown a later tick.

**Fix.** A witness must have run as long as the host that it vouches for. Once the grid process has gone back, every restarted host waits until all hosts but one have answered, since a change is on two.

**What failed.** That also stalled a cluster that had begun with half its hosts, at its first power cut: a process that was still catching up took its own later seconds for lost ones. It now saves whether it has gone back, and which hosts it has served since.

**Cost.** After the loss of a grid process's data in a power cut, two missing hosts hold up the others until they are started.

**Not mended.** If the witness stopped within seconds of the backup, nothing shows that the disk is old. The only cure is to make every start after a power cut wait for all hosts but one.

**Tests.** `test_a_host_that_has_long_been_down_does_not_vouch_for_a_shared_disk`, `test_a_cluster_that_began_with_half_its_hosts_goes_on_after_a_power_cut` and `test_they_outlast_it_amid_further_crashes`.
