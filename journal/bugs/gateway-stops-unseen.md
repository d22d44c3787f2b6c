# One refused response or dark cell held up the rest, and nothing said so

**Found by** outside testing, `gateways/refused-response-blocks-the-rest` and `gateways/dark-cell-holds-up-other-limits`.

**How it showed.** After one 400, no later control was answered. A healthy zone waited 118 s behind a dark one.

**Cause.** Responses were one queue, and zones took their turns together.

**Fix.** Each control and each zone has its own task, and each cell its own threads. A zone that takes no orders is logged as `cannot_order`, and shows in DNP3's flags and MQTT's figures.

**Test.** `gateway/test_utility_server.py::test_a_response_that_the_server_does_not_take_holds_up_no_other`, `gateway/test_late_controls.py::test_it_tells_why_a_zone_takes_no_orders_until_it_does_again`, and `gateway/test_dnp3.py`.
