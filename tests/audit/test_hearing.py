from dataclasses import replace

import numpy as np
import pytest
from audit_runs import broken, doctored, feeder, judge, load, play, state, steps

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.hearing import HostLink, host_links
from fairvolt.audit.summary import summarize
from fairvolt.errors import InputError
from fairvolt.scenario.model import RadioSettings
from fairvolt.wire.hearing import HearingLog, HearingReports

HOSTS = np.array([0, 0, 1, 1])


def hearing_lines(cuts, ticks=500, lost=lambda tick: False):
    """What two hosts report, when each `(sender, receiver)` is cut from and to the given seconds."""
    reports, log, heard_s, lines = [HearingReports(), HearingReports()], HearingLog(False), [-np.inf] * 2, []
    for tick in range(ticks):
        for host, peer in ((0, 1), (1, 0)):
            from_s, to_s = cuts.get((peer, host), (0, 0))
            heard_s[host] = heard_s[host] if from_s < tick / 10 < to_s else 1000 + tick / 10
            rows = reports[host].due(tick, 1000 + tick / 10, {peer: heard_s[host]})
            if rows is not None and not lost(tick):
                lines += filter(None, [log.line(host, tick, rows)])
    return lines


def test_a_cut_is_dated_from_the_last_word_heard_and_a_short_gap_is_none():
    assert host_links(hearing_lines({(0, 1): (5, 20), (1, 0): (30, 32.5)})) == [(50, False, 0, 1), (200, True, 0, 1)]


def test_a_lost_report_is_made_good_within_a_second():
    lines = hearing_lines({(0, 1): (5.3, 20.3)}, lost=lambda tick: tick % 10)
    assert host_links(lines) == [HostLink(53, False, 0, 1), HostLink(210, True, 0, 1)]


def test_a_host_that_restarts_behind_a_cut_does_not_heal_it():
    said = [(65.1, {"0": 62.0}), (68.0, {}), (70.3, {"0": 67.3}), (76.2, {})]
    lines = [{"format": 1, "host": 3, "t_s": t_s, "unheard_since_s": since_s} for t_s, since_s in said]
    assert host_links(lines) == [(620, False, 0, 3), (762, True, 0, 3)]


def test_a_grid_process_that_resumes_writes_down_that_a_host_hears_everyone():
    rows = HearingReports().due(0, 0.0, {1: 0.0})
    assert HearingLog(resumed=False).line(0, 5, rows) is None
    assert HearingLog(resumed=True).line(0, 5, rows)["unheard_since_s"] == {}


@pytest.mark.parametrize("line", [{"format": 2}, {"format": 1, "host": 0, "t_s": "late", "unheard_since_s": {}}])
def test_a_line_that_cannot_be_read_is_named(line):
    with pytest.raises(InputError, match="line 1"):
        host_links([line])


@pytest.mark.parametrize(
    ("cuts", "due_s"),
    [({}, 30.2), ({(0, 1): (1, 99), (1, 0): (1, 99)}, None), ({(1, 0): (1, 99)}, None), ({(0, 1): (1, 12)}, 42)],
)
def test_islands_that_nobody_announced_are_judged_apart_until_they_hear_each_other(cuts, due_s):
    line = feeder(duration_s=45)
    auditor = Auditor(line, HOSTS, host_links(hearing_lines(cuts)))
    auditor.feed(play(line, ratio=steps((0, [0.2, 0.2, 0.6, 0.6]))))
    fairness = summarize([auditor.findings()], [], {})["promises"]["fairness"]
    assert (fairness["exercised"], [breach["t_s"] for breach in fairness["breaches"]]) == (True, [due_s] * bool(due_s))


def test_a_rule_that_stops_talking_is_not_excused_by_the_silence():
    line = replace(feeder(duration_s=40), radio=RadioSettings(loss=0.4))
    block = play(line, ratio=steps((0, 0.5), (22, [0.3, 0.5, 0.5, 0.5])), silent=steps((20, 1)))
    assert state(judge(line, block), "fairness") != "broken"
    assert broken(judge(line, doctored(block, "transmissions", 20, 40, slice(None), 0)), "fairness") == {"unfair"}


def test_nor_does_it_excuse_a_device_from_its_limit():
    line = feeder(load(1, 4.5), duration_s=32)
    block = play(line, ratio=steps((1, 2), (14, [1.5, 2, 2, 2])), silent=steps((12, [1, 0, 0, 0])))
    assert state(judge(line, block), "voltage") == "excused"
    assert broken(judge(line, doctored(block, "transmissions", 12, 32, 1, 0)), "voltage") == {"not at limit"}
