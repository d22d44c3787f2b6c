# A late will left MQTT's status offline

**Found by** outside testing, `gateways/late-will-leaves-status-offline`.

**How it showed.** After a reset that the broker did not see, the old connection's will came 15 s after the new one's `online`, and stayed.

**Cause.** The client had no id, and said `online` only when it connected.

**Fix.** It has one id for its life, so a new connection ends the old. It also says `online` at each poll, which covers the will of a machine that lost power. An id that outlasts the process would make two gateways on one topic throw each other off.

**Test.** `gateway/test_mqtt.py::test_each_new_figure_is_sent_and_a_gateway_that_stops_takes_them_back`.
