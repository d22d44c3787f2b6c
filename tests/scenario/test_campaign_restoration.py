import numpy as np
import pytest

from fairvolt.errors import InputError
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import RESTORATION, Wishes


def restoration(seed):
    return draw_case(seed, "brief", wishes=Wishes((RESTORATION,), ("crash", "silent-zone"))).scenario


def test_sections_return_one_after_another_while_most_hosts_are_dead():
    stages, silences, dead_shares = set(), set(), []
    for seed in range(1, 13):
        world = restoration(seed)
        opened, closed, (crash,) = ([e for e in world.events if e.kind == kind] for kind in ("open", "close", "crash"))
        assert [e.fields["switch"] for e in closed] == world.line_switches.name.tolist()
        assert (np.diff([opened[-1].at_s, *(e.at_s for e in closed)]) > 20).all()
        assert crash.at_s < closed[0].at_s and closed[-1].at_s < crash.at_s + crash.fields["down_s"]
        stages.add(len(closed))
        silences.add(any(e.kind == "silence" for e in world.events))
        dead_shares.append(len(crash.devices) / len(world.devices))
    assert stages == {1, 2, 3} and silences == {True, False}
    assert np.mean(dead_shares) == pytest.approx(0.55, abs=0.03)


def test_a_restoration_takes_no_other_switching():
    with pytest.raises(InputError, match="only one of the traits staged-restoration, transfer"):
        draw_case(1, wishes=Wishes((RESTORATION, "transfer")))
