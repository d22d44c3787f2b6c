"""An ordered band while the radio is silent."""

from dataclasses import replace

from known_faults import assert_kept, still_broken

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.events import with_events
from fairvolt.simulation.simulate import simulate


@still_broken("a silent zone leaves a bus outside its ordered band while it has vars left")
def test_a_silent_zone_holds_its_ordered_band(tmp_path):
    scenario = draw_case(9910127, "brief", None, Wishes(("real-meters",))).scenario
    order = {"at_s": 10, "kind": "order", "order": "band", "zone": "F01", "band_pu": [0.96, 1.04]}
    events = sorted([*scenario.events, *with_events(scenario, [order]).events], key=lambda event: event.at_s)
    scenario = replace(scenario, events=tuple(replace(event, number=at) for at, event in enumerate(events)))
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"), "durability: order not obeyed", most=230)
