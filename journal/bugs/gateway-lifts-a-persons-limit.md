# The gateway gave a control anew over a person's limit

**Found by** outside testing, `gateways/persons-timed-limit-is-undone` and `gateways/grid-restart-undoes-a-persons-limit`.

**How it showed.** 90% came back over a person's 0%. By the code, a default also replaced a person's stricter standing limit within a minute, and a control that went on after another lifted a limit that was given in between.

**Cause.** A person's limit was dated by when it was given and not by when it began. An order was decided from one list, and signed up to two minutes later.

**Fix.** `ieee2030_5/comparing.py` places each piece of the schedule among other people's limits by when they begin, and orders it only from their end. An order that takes effect soon is signed only if the round that dates it shows no limit that the plan did not know.

**Test.** `gateway/test_following.py`; `gateway/test_late_controls.py::test_a_limit_is_not_signed_once_a_person_has_given_one_since_it_was_planned`.
