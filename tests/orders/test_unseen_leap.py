from known_faults import assert_mended, still_broken
from orders.test_new_tables import IDS, TABLES, Running
from rigs.runs.ordered_zones import crash

from fairvolt.scenario.events import with_events


@still_broken("a grid process does not know that hosts which have just answered are dead")
def test_a_pause_lasts_its_time_through_a_leap_while_all_hosts_are_down():
    running = Running(with_events(TABLES, [crash(6.5, [*IDS], 45)]))
    assert running.give("pause", id="crew", for_s=50)["status"] == "acknowledged"
    running.wait(1)
    step = running.node.step
    running.node.step = lambda tick, clock_s, measured: step(tick, clock_s - 40, measured)
    running._run.grid.skip_to(470)
    running.wait(20)
    assert_mended(running.idle == [0, 1, 2, 3], 4 - len(running.idle))
