"""A reseeded record has lost the ids of its earlier changes, and must not take their repeats for new requests."""

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry.records import EARLIEST_VERSION
from fairvolt.control.rules import find_rule


@pytest.mark.parametrize("later_changes", [0, 40], ids=["at once", "after a page"])
def test_a_request_from_before_a_reseed_is_not_applied_again(later_changes):
    drill = Drill(village(12), placed=np.zeros(12, int), rule=find_rule("none"))
    drill.run(1)
    first = settle(drill, "first", scale=0.9, seen_version=EARLIEST_VERSION).record.version
    last = settle(drill, "half", scale=0.5, seen_version=first).record.version
    drill.kill(0, "lost", down_ticks=1)
    drill.run(15)
    assert settle(drill, "again", scale=0.45, reseed=True).record
    for number in range(later_changes):
        assert settle(drill, str(number), scale=1.0).record
    drill.kill(0, down_ticks=1)
    drill.run(1)
    assert settle(drill, "half", scale=0.5, seen_version=first).status == "refused"
    assert settle(drill, "first", scale=0.9, seen_version=EARLIEST_VERSION).status == "refused"
    assert settle(drill, "new", scale=2.0, seen_version=last).record.scale == pytest.approx(0.9)
    assert settle(drill, "plain", scale=0.5).record.scale == pytest.approx(0.45)
