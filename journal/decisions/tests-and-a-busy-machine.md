# Tests that a busy machine could decide

Found by reading the tests, and by running them in random order with 7 to 12 workers on 4 cores, also with all their processes frozen now and then.

## The driver's tests
About 260 tests ran a driver and its inverter on threads, in real time, with 0.2 s between "in time" and "late". Twelve are strict expected failures, which fail by passing. Two had once timed out under load.

They now run on `tests/steady_clock.py`: threads take turns, and only waiting counts as time. Sockets, waits and limits are as they were.
To see that they are as strict, 68 of them ran against the source of de81874, from before their fixes. On either clock the same 54 fail.

What that costs: a thread is no longer held up at random, only where a test says so, and the driver's random rests have the fixed seed 0. So each test tries one order of events. Agents still run in real time in `test_commands.py`, `test_rig.py` and the independent drills.

A clock that skips its waits was 8 times as quick, but the kernel then had no time to give up a lost write, and a test of that failed. So it never runs faster than real time.

Two tests of the wire, which gave rows 0.2 s and 0.5 s to arrive, use that clock too.

## An open browser
Playwright's event loop stayed open until pytest ended, so a later `asyncio.run` in that worker failed, as in `fairvolt pilot`. Only the order of the folders hid that. Each module now closes its browser.

## Two real runs that had to keep real time
`test_hosts_are_killed_wiped_and_frozen_while_the_operator_works` failed with freezes of 0.7 s: `run` rightly said that the machine had not kept real time.
`test_a_run_cut_short_ends_as_check_says` failed the same way beside other browsers.

Both keep their limits. Only if the run lost real time, and a witness outside fairvolt shows a busy machine, do they make their other checks and then skip, saying so.
A first witness, an idle thread alone, missed hosts that waited for a core, so it also reads the kernel's counts. Those are of the whole machine, so beside other work a process that blocks gives a skip and no failure.
A first version passed in silence and allowed for lag in a limit; a review turned it down.

## Left as it is
With freezes of 1.6 s every 10 s, the probes of a rehearsal in `tests/agent/test_rig.py` gave up after three tries, as they should, and the test failed. It passes with freezes of 0.7 s.
