# Two relayed packets were read as one

**Found by** outside testing's `mesh/summary-misses-added-home`, whose `status --all --through` failed in 2 of 81 runs. Most boxes were called silent for 20 s, though a farther one had answered.

**Cause.** The endpoint joins datagrams in a row that have one header, since those are the parts of one table. Relayed packets all have the tick 0, so two of one length had one header, and came out as one packet. If that was a question, every neighbor kept the wrong piece and never made the question whole. The office asks two questions at once whenever its threads start more than 30 ms apart.

**Wrong guesses.** I first suspected the merging of answers, and then concurrent questions in the relay. 4,900 seeded runs of the relay alone, with stalls and loss, lost nothing. Delaying the office's threads at random made 7 of 40 commands fail on real boxes, and a trace of their packets showed 245 bytes sent and 499 heard.

**Fix.** Relayed packets and packed frames are whole messages, like greetings, and are never joined. With the same delays, none of 111 commands then failed. The other kinds that are read as one row, `PACE` and `LEDGER_HELD`, lose only the later of two, which is sent again.

**Test.** `cluster/test_wire.py::test_nor_are_two_packets_of_one_length_between_boxes`.
