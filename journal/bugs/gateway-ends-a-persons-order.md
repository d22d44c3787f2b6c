# The gateway ended a person's order that had an id like its own

**Found by** outside testing, `gateways/gateway-ends-a-persons-order`.

**How it showed.** A person's `limit 0 --id sep-14-bushfire` was resumed at the gateway's first turn. A longer prefix, `gateway:`, only moved the fault, and left the orders of a 0.4.0 gateway with nobody to end them.

**Cause.** An order was a gateway's by its id alone.

**Fix.** `gateway/ownership.py`: an order is its own if its own key signed it under a gateway's id, or if its signer has sealed it. The seal covers the signer's name, so a copy of id and reason under another key is not one.

**Test.** `gateway/test_late_controls.py::test_a_latching_off_ends_the_pauses_of_gateways_and_of_no_person`, and the histories of `gateway/test_following.py`, whose person copies ids and seals.
