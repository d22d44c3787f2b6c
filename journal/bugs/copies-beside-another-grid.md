# Copies on another grid process's hosts were never asked for

**How it showed.** A grid process had one host, and their shared disk was lost. Its devices started over, although three backup hosts had their records. Its installations had been on that disk alone.

**Cause.** A grid process talked only to the hosts that it measures, but backup hosts are dealt over the whole cluster.

**Fix.** It also asks its hosts' backup hosts, and gives them its installations. They link to it when it calls, so prepared folders stay as they are. They count in the majority only for a grid process with one host: it cannot see from their ticks whether their disks are sound.

**Cost.** Two datagrams a second for each such host, and a start waits for them as for its own.

**Tests.** `test_another_grid_processs_hosts_give_back_what_only_they_hold` and `test_a_grid_process_and_its_only_host_get_their_disk_back_from_the_other_hosts`.
