# A person's pause through one box was held up for good

**Who found it.** A tester, by reading the change that lets such a pause wait 1 s for a box's peers. That change was never released.

**How it showed.** Two real agents of five were back after a loss of power. `pause --key --through` reached neither in 20 s. With `operator-key`, or with no `--through`, both took it.

**Cause.** By radio, a box that had not caught up answered 503, and took a repeat only if that came within 3 s. The office waits about 11 s in each round for dead boxes, so each of its questions looked like the first.

**Fix.** The box repeats such a pause to its own API, as it does while a fact is being saved. The same agents then both took it.

**Test.** `office/test_through_a_box.py::test_a_box_that_hears_too_few_peers_takes_a_persons_pause_at_the_first_question`.
