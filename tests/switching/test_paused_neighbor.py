"""Two feeders of one substation at a bright noon, of which one is paused."""

from dataclasses import replace

from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario


@still_broken("the other feeder spills a tenth of its sun, which no bus needs")
def test_the_other_spills_nothing_needlessly(shared):
    world = load_scenario(shared / "scenarios/switching/transfer-bright")
    pause = with_events(world, [{"at_s": 9.1, "kind": "order", "order": "pause", "zone": "F02"}]).events[-1:]
    run = play(replace(world, events=tuple(sorted((*world.events, *pause), key=lambda event: event.tick))), 48, hosts=5)
    assert_kept(run.summary, "harm: needless curtailment", most=1)
