from dataclasses import replace

from known_faults import assert_kept

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.simulation.simulate import simulate


def test_a_slow_battery_on_a_dead_bus_is_not_hurried_when_its_silence_ends(tmp_path):
    scenario = draw_case(9402038, "brief", wishes=Wishes(("section-outage",), ("big-zone",))).scenario
    real_meters = replace(scenario.inverters, lag_s=2.2, poll_s=1.0, dead_s=0.5, step_pu=0.00042)
    assert_kept(simulate(replace(scenario, inverters=real_meters), tmp_path, hosts=3, jobs=1, record="light"))
