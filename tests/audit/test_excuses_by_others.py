"""What others do excuses a device only where it leaves the device no choice."""

import math
from dataclasses import replace

import pytest
from rigs.audits.runs import audit, broken, first_breach, steps
from rigs.grids.tiny_grids import event, tiny

FIRST_SILENT = steps((0, [1, 0]))


def square(t_s, half_period_s=2):
    return (-1) ** (t_s // half_period_s)


def between_two_buses():
    """The first device is nearest to a low and a high bus. It moves them twice as far as the second does."""
    devices = [{"bus": 2}, {"bus": 1}]
    columns = {"load_kw": [0, 0, 0, 75, -75], "r_ohm": [1, 1, 1, 0.6, 1.5], "x_ohm": [2, 2, 2, 0, 0]}
    return replace(tiny([-1, 0, 1, 2, 2], devices, links=[(0, 1)], duration_s=45, **columns), source_pu=0.99)


@pytest.mark.parametrize(("size", "rules"), [(0, set()), (0.15, {"oscillates"})])
def test_hunting_no_larger_than_a_ripple_counts_if_one_ratio_would_have_done(size, rules):
    def ratio(t_s):
        return [0.2 + size * math.sin(t_s * math.pi / 2), -0.3 * square(t_s)]

    assert broken(audit(between_two_buses(), ratio=ratio, silent=FIRST_SILENT), "fallback") == rules


@pytest.mark.parametrize(("half_period_s", "rules"), [(2, {"oscillates"}), (35, set())])
def test_a_ripple_forces_a_spill_to_end_only_if_it_stays_needless(half_period_s, rules):
    devices = [{"bus": 1, "kind": "solar", "kw": 8}, {"bus": 1}]
    line = tiny([-1, 0], devices, links=[(0, 1)], duration_s=110, load_kw=[0, -51.2])

    def ratio(t_s):
        high = square(t_s, half_period_s) < 0
        return [-1 - 0.3 * (square(max(t_s - 0.5, 0), half_period_s) < 0), 0.15 if high else -0.15]

    assert broken(audit(line, ratio=ratio, silent=FIRST_SILENT), "fallback") == rules


def islands(parent, buses, load_kw):
    roofs = [{"bus": bus, "kind": "solar", "kw": 8} for bus in buses]
    rows = range(len(roofs))
    links = [(row, row + 1) for row in rows[:-1]]
    return tiny(parent, roofs, links=links, events=[event(0, "silence", devices=rows)], duration_s=33, load_kw=load_kw)


@pytest.mark.parametrize("others", [1, 3])
def test_an_island_s_spill_is_not_excused_by_spills_on_another_branch(others):
    line = islands([-1, 0, 0], [1] + [2] * others, [0, -40, -49 - 8.8 * others])
    spilling = [-2] * others
    assert not broken(audit(line, ratio=steps((0, [-1, *spilling]))), "harm")
    assert first_breach(audit(line, ratio=steps((0, [-2, *spilling]))), "harm")["group"] == "d0"


@pytest.mark.parametrize(("load_kw", "rules"), [(-175, set()), (-145, {"needless curtailment"})])
def test_islands_that_hold_their_bus_far_inside_the_band_can_tell_that_they_spill_too_much(load_kw, rules):
    line = islands([-1, 0], [1] * 15, [0, load_kw])
    assert broken(audit(line, ratio=steps((0, -2))), "harm") == rules
