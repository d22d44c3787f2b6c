# A moved device on a lost disk dropped its pause

**Found by** a tester, on real hosts, just after [marks were held against other zones](bug-marks-idled-a-zone-beside-dead-hosts.md). A device that new tables had moved out of a paused zone lost its disk, and came back while its grid process was away. It then gave 2.6 kvar.

**Cause.** It relays for its former zone, so it had fetched the pause before it saw its mark. That zone bore the mark out, which passed for a switching, and a switched device leaves its old zone's orders.

**Fix.** Its former home never counts as a zone that a switch took it out of. That alone did not pass the test: it inherits only at a review in doubt, and with the pause already there no news brought one. So a new doubt now does.

**Test.** `test_a_moved_device_on_a_lost_disk_keeps_a_pause_that_reaches_it_before_its_mark`.
