"""A zone in mid-upgrade: some controllers still send the frames of an earlier release."""

import numpy as np
import pytest
from rigs.runs.one_part import delivered
from rigs.runs.zone_runs import zone

from fairvolt.commissioning.commission import commission
from fairvolt.control.controllers import Controllers, Standing
from fairvolt.control.rule import FRAME_VERSION, FRAME_VERSIONS
from fairvolt.control.rules import find_rule
from fairvolt.signals import MEASUREMENT

RELEASED_VERSIONS = [1, 6]  # up to 3a68a72, whose frames differ from today's


def ratio_beside_a_low_neighbor(version):
    """Of a controller at 1.0 pu, whose neighbor's frames all carry `version`."""
    fleet = commission(zone(10)).take(np.arange(2))
    controllers, both = Controllers(fleet, find_rule("corridor")), np.ones(2, bool)
    scale, measured = np.ones(2, np.float32), np.zeros(2, MEASUREMENT)
    standing = Standing(both, scale, fleet.settings["soc"].copy(), scale, both)
    measured["v_pu"] = 1.0, 0.94
    frames = np.empty(0, controllers.frame_type)
    for tick in range(50):
        rows = np.zeros(len(frames), np.intp)
        outcome = controllers.step(np.full(2, tick / 10), measured, both, standing, delivered(rows, frames, both))
        frames = outcome.frames[outcome.sender_rows == 1]
        frames["version"] = version
    return outcome.ratio[0]


@pytest.mark.parametrize("version", [FRAME_VERSION, FRAME_VERSIONS[-1]])
def test_a_frame_of_this_version_or_of_one_that_only_adds_to_it_is_followed(version):
    assert ratio_beside_a_low_neighbor(version) > 0.1


@pytest.mark.parametrize("version", [*RELEASED_VERSIONS, FRAME_VERSIONS.stop])
def test_a_frame_of_another_version_moves_nobody(version):
    assert ratio_beside_a_low_neighbor(version) == 0
