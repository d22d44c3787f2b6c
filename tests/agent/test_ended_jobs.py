"""A fixed power hides the end of the job that it stands for."""

from agent.test_last_check import Home
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW


@still_broken("only a look shows that, and to give no fixed power there would leave its zone without help")
def test_no_command_discharges_below_a_reserve_once_the_job_has_ended():
    home = Home(BATTERY_ROW, own_kw=5, soc=0.6)
    home.ratings.reserve_soc = 0.8
    home.run(20, kw=-1.5)
    home.own_kw = 0
    forced_kwh = sum(max(kw, 0) for kw in home.run(900, kw=-1.5)) / 3600
    assert forced_kwh < 0.4
    assert_mended(forced_kwh < 0.02, forced_kwh)
