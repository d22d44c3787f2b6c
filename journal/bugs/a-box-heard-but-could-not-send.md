# A box on IPv4 could not send after its radio restarted

**Found by** outside testing, as `service/radio-restart-leaves-ipv4-box-deaf`. 30 s after the interface was made anew, a cut reached no witness.

**Cause.** A group opened its socket again only when it heard nothing. Once any socket of the machine has joined the group on the new interface, the old socket hears again. It still sent to the interface that was gone, and that error was passed over.

**Fix.** A send that fails, other than for a full buffer, opens the socket again within a second.

**Test.** `radio/test_radio_restarts.py::test_a_box_that_still_hears_its_new_radio_also_sends_on_it`.
