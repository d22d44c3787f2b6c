from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import broken, doctored, feeder, judge, load, play, state, steps

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.groups.hearing import HostLink, host_links
from fairvolt.audit.results.summary import summarize
from fairvolt.errors import InputError
from fairvolt.scenario.earshot import with_channel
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


@pytest.mark.parametrize("restart_tick", range(100, 110))
@pytest.mark.parametrize("healed_tick", [80, 115, 300])
def test_a_loss_of_power_behind_a_cut_neither_heals_nor_prolongs_it(restart_tick, healed_tick):
    """The host is cut off at 1 s and dead from 5 s. Its clock and the ticks disagree by up to 80 ms."""
    log, lines = HearingLog(False), []
    for life in (range(50), range(restart_tick, 400)):
        reports, heard_s = HearingReports(), -np.inf
        for tick in life:
            now_s = tick / 10 + 0.08 * (tick == restart_tick)
            heard_s = heard_s if 10 < tick < healed_tick else now_s
            if (rows := reports.due(tick, now_s, {0: heard_s})) is not None:
                lines += filter(None, [log.line(1, tick, rows)])
    assert host_links(lines) == [(10, False, 0, 1), (max(healed_tick, restart_tick), True, 0, 1)]


def test_the_greetings_after_a_start_are_no_cut():
    assert host_links(hearing_lines({(0, 1): (-1, 0.4)})) == []


def test_a_restart_behind_a_cut_is_no_heal_in_a_record_of_b27fd7b():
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


@pytest.mark.parametrize(("late_s", "state_then"), [(20, "kept"), (35, "broken")])
def test_a_cut_and_a_heal_that_take_half_a_minute_are_followed_link_by_link(late_s, state_then):
    """Each device is on its own host. The line parts in the middle first, and joins there last."""
    spans = {(1, 2): (5, 110), (0, 1): (20, 80), (2, 3): (35, 95)}
    links = [
        HostLink(10 * s, up, *pair) for pair, span in spans.items() for s, up in zip(span, (False, True), strict=True)
    ]
    apart = [(5, [0.2, 0.2, 0.6, 0.6]), (20, [0.1, 0.2, 0.6, 0.6]), (35, [0.1, 0.2, 0.6, 0.7])]
    together = [(81, [0.2, 0.2, 0.6, 0.7]), (96, [0.2, 0.2, 0.6, 0.6]), (110 + late_s, 0.4)]
    line = feeder(duration_s=150)
    auditor = Auditor(line, np.arange(4), sorted(links))
    auditor.feed(play(line, ratio=steps((0, 0.4), *apart, *together)))
    assert state(summarize([auditor.findings()], [], {}), "fairness") == state_then


def test_a_rule_that_stops_talking_is_not_excused_by_the_silence():
    line = replace(feeder(duration_s=40), radio=RadioSettings(loss=0.4))
    block = play(line, ratio=steps((0, 0.5), (22, [0.3, 0.5, 0.5, 0.5])), silent=steps((20, 1)))
    assert state(judge(line, block), "fairness") != "broken"
    assert broken(judge(line, doctored(block, "transmissions", 20, 40, slice(None), 0)), "fairness") == {"unfair"}


def test_on_a_shared_channel_any_radio_in_range_can_have_talked_to_it():
    line = replace(feeder(duration_s=40), radio=RadioSettings(loss=0.4))
    shared, ratio = with_channel(line, "fsk150"), steps((0, 0.5), (22, [0.3, 0.5, 0.5, 0.5]))
    block = play(line, ratio=ratio, silent=steps((20, [1, 0, 0, 0])))
    link_is_mute, all_are_mute = (doctored(block, "transmissions", 20, 40, who, 0) for who in (1, slice(1, None)))
    assert state(judge(shared, link_is_mute), "fairness") != "broken"
    assert broken(judge(line, link_is_mute), "fairness") == {"unfair"}
    assert broken(judge(shared, all_are_mute), "fairness") == {"unfair"}
    congested = play(line, ratio=ratio)  # the radio's log shows no silence for frames that collided
    assert broken(judge(shared, congested), "fairness") == {"unfair"}


def test_a_rule_that_stops_talking_does_not_excuse_a_device_from_its_limit():
    line = feeder(load(1, 4.5), duration_s=32)
    block = play(line, ratio=steps((1, 2), (14, [1.5, 2, 2, 2])), silent=steps((12, [1, 0, 0, 0])))
    assert state(judge(line, block), "voltage") == "excused"
    assert broken(judge(line, doctored(block, "transmissions", 12, 32, 1, 0)), "voltage") == {"not at limit"}
