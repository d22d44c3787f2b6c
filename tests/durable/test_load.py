"""Every device is changed again as soon as it has answered."""

from collections import Counter

import numpy as np
import pytest
from rigs.drills.hosts import Drill, village

from fairvolt.control.registry.records import Request
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import NOBODY

DEVICES = 16


def flat_out(drill, seconds):
    """Acknowledgments, and the messages that each radio sent, for every 10 s."""
    done, acknowledged, messages = Counter(), np.zeros(seconds // 10), np.zeros((seconds // 10, DEVICES))
    for process in drill.processes:

        def counted(rows, frames, mail, count=process.node.medium.log.count):
            for item in mail:
                messages[drill.tick // 100, item.sender] += 8 if item.to == NOBODY else 1
            count(rows, frames, mail)

        process.node.medium.log.count = counted
    idle = [device for device in range(DEVICES) if drill.host_of[device] in drill.serving]
    while drill.tick + 1 < seconds * 10:
        for device in idle:
            drill.send(Request(str(done[device]), device, "capacity", 1.0))
        drill.step()
        answers, drill.direct_answers = drill.direct_answers, []
        idle = [answer.request.device for answer in answers]
        assert "refused" not in {answer.status for answer in answers}
        done.update(good := [answer.request.device for answer in answers if answer.status == "acknowledged"])
        acknowledged[drill.tick // 100] += len(good)
    return done, acknowledged, messages


def test_the_rate_of_acknowledgments_is_steady_and_every_device_has_its_turn():
    done, acknowledged, messages = flat_out(Drill(village(DEVICES), rule=find_rule("none")), 130)
    assert min(done[device] for device in range(DEVICES)) > 70
    assert acknowledged[1:].min() > 0.85 * acknowledged[1:].mean()
    assert messages[1:].mean() / 10 < 40


@pytest.mark.parametrize("backups", [0, 4])
def test_what_a_radio_sends_is_bounded_while_no_change_can_finish(backups):
    drill = Drill(village(DEVICES), rule=find_rule("none"), backups=backups)
    drill.kill(2)
    _, acknowledged, messages = flat_out(drill, 30)
    assert not acknowledged.any()
    assert messages.sum(axis=0).max() <= 40 * 30 + 96 + 112 + 16
