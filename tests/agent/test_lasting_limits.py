"""An export limit with no end is held in a roof's stored power limit, so it outlasts the box."""

from concurrent.futures import Future
from itertools import pairwise

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import SOLAR_ROW, after
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.standby_box import LEGACY, MODERN, engaged

from fairvolt.agent.limit_cap import LIMITS_WRITES, RISING_WRITES
from fairvolt.agent.set_points import Allowed

BY_DEFAULT = {"no_export_limit": False}


def limit(box, lasting, in_force=None, scale=1, idle=False):
    box.driver.limit_wanted = share = lasting if in_force is None else in_force
    box.driver.allowed = Allowed(scale, True, idle, lasting_share=lasting, cap_share=max(share, lasting))


def stored_kw(box):
    return box.server.get(121 if box.server.quirks.legacy else 702, "WMax") / 1000


def settles(box, kw, stored, kvar=-1, scale=1):
    box.drive(0, kvar, lambda: box.gives(kw, kvar)() and stored_kw(box) == pytest.approx(stored, abs=0.02), scale=scale)


def is_commanded(box):
    return any(value for (_, name), value in box.server.settings().items() if name in ("WMaxLimPctEna", "WMaxLim_Ena"))


@pytest.mark.parametrize("options", [{}, BY_DEFAULT], ids=["no export limit", "by default"])
@pytest.mark.parametrize("quirks", [MODERN, LEGACY], ids=["modern", "legacy"])
def test_it_is_reached_along_the_ramp_leaves_the_vars_and_outlasts_the_box(box, quirks, options):
    box = engaged(box, quirks, SOLAR_ROW, told={"ramp_kw_s": 1}, **options)
    settles(box, 4, whole := stored_kw(box))
    sent = len(box.sent)
    limit(box, 0.2)
    settles(box, 1, 1)
    writes = box.sent[sent:]
    capped_s = next(at_s for at_s, name, _ in writes if name == "WMax")
    ramp = [(at_s, whole * value / 100) for at_s, name, value in writes if name == "WMaxLimPct" and at_s < capped_s]
    before_s = box.sent[max(sent - 4, 0)][0]  # a poll or two before the limit came
    assert 3.9 - (ramp[0][0] - before_s) < ramp[0][1] < 4.01 and ramp[-1][1] < 1.2
    assert all(kw - next_kw <= next_s - at_s + 0.05 for (at_s, kw), (next_s, next_kw) in pairwise(ramp))
    box.drive(0, -1, lambda: not box.driver.problem and box.driver.withheld_kw > 2.9)
    box.drive(0, -1, lambda: is_commanded(box) != bool(options))  # by default no command stays, to lift a home's own
    box.driver.close()
    eventually(lambda: abs(box.server.der.var + 1000) > 100)  # its commands have lapsed
    eventually(after(1))
    assert box.server.der.w < 1020


@pytest.mark.parametrize("options", [{}, BY_DEFAULT], ids=["no export limit", "by default"])
def test_it_follows_higher_limits_a_derate_and_a_resume_and_goes_back_at_a_release(box, options):
    box = engaged(box, MODERN, SOLAR_ROW, **options)
    whole = stored_kw(box)
    for lasting, in_force, scale, kw in ((0.4, 0.4, 1, 2), (0.4, 0.6, 1, 3), (0.4, 0.4, 0.5, 1), (0.4, 0.4, 1, 2)):
        limit(box, lasting, in_force, scale)
        settles(box, kw, kw, scale=scale)
        box.drive(0, -1, lambda: not box.driver.standby.delay(box.driver.allowed, True), scale=scale)
        assert box.driver.keeps_to(in_force)
    limit(box, 0.4, 0.2)
    settles(box, 2 if options else 1, 2)
    assert box.driver.keeps_to(0.2) != bool(options)
    limit(box, 1)
    settles(box, 4, whole)
    limit(box, 0)
    box.drive(0, 0, lambda: stored_kw(box) < 0.02)
    box.release()
    assert box.server.settings() == box.as_found


@pytest.mark.parametrize("share", [0.7, 1])
def test_where_a_command_is_safe_one_leads_the_output_up_from_it(box, share):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": 0.5})
    whole = stored_kw(box)
    limit(box, 0.2)
    settles(box, 1, 1)
    limit(box, share)
    stored = whole if share == 1 else 5 * share
    settles(box, min(stored, 4), stored)
    raised = max(at for at, (_, name, _) in enumerate(box.sent) if name == "WMax")
    limits_kw = [(at_s, stored * value / 100) for at_s, name, value in box.sent[raised:] if name == "WMaxLimPct"]
    before_s = max(at_s for at_s, name, _ in box.sent[:raised] if name == "WMaxLimPct")
    assert len(limits_kw) > 1 and all(kw < 1.1 + 0.5 * (at_s - before_s) for at_s, kw in limits_kw)


def test_a_stream_of_higher_limits_leaves_half_of_the_writes_to_derates(box):
    box = engaged(box, MODERN, SOLAR_ROW)
    whole, sent, standby = stored_kw(box), len(box.written("WMax")), box.driver.standby
    for share in (0.4, 0.6) * LIMITS_WRITES:
        limit(box, 0.4, share)
        box.drive(0, 0, lambda share=share: box.gives(5 * share, 0)() and not standby.delay(box.driver.allowed, True))
    assert len(box.written("WMax")) - sent <= LIMITS_WRITES + 1
    assert stored_kw(box) in (whole, 3) and standby.can_cap and not standby.can_cap_a_limit


def test_by_default_no_higher_limit_frees_it_however_many_writes_are_spent(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    limit(box, 0.2)
    settles(box, 1, 1)
    sent, standby = len(box.written("WMax")), box.driver.standby
    for share in (0.2 + 0.02 * step for step in range(1, RISING_WRITES + 4)):
        limit(box, 0.2, share)
        box.drive(0, 0, lambda: not standby.delay(box.driver.allowed, True))
        assert stored_kw(box) < 5 * share + 0.01 and box.driver.keeps_to(share)
    assert LIMITS_WRITES < len(box.written("WMax")) - sent < RISING_WRITES and standby.can_cap


@pytest.mark.parametrize("options", [{}, BY_DEFAULT], ids=["no export limit", "by default"])
def test_without_witnesses_it_rises_as_far_as_is_safe_and_ends_at_a_resume(box, options):
    box = engaged(box, MODERN, SOLAR_ROW, **options)
    whole = stored_kw(box)
    limit(box, 0.2)
    settles(box, 1, 1)
    box.state.save_in_background = lambda **changes: Future()
    limit(box, 0.2, 0.6)
    if options:
        box.drive(0, -1, lambda: "earlier export limit" in box.driver.problem)
        assert stored_kw(box) == 1
    else:
        settles(box, 3, whole)
    limit(box, 1)
    settles(box, 4, whole)


@still_broken("a command is a percentage of `WMax`, and the two cannot be written at once")
def test_no_write_of_it_moves_the_command_that_is_in_force(box):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": 0.5})
    limit(box, 0.2)
    settles(box, 1, 1)
    limit(box, 0.7)
    settles(box, 3.5, 3.5)
    raised = max(at for at, (_, name, _) in enumerate(box.sent) if name == "WMax")
    kw = 3.5 * [value for _, name, value in box.sent[:raised] if name == "WMaxLimPct"][-1] / 100
    assert kw <= 3.5
    assert_mended(kw < 1.5, kw)


def test_it_holds_through_a_pause(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    limit(box, 0.4, idle=True)
    box.drive(0, 0, lambda: stored_kw(box) == 2 and box.driver.let_go_scale)
    assert box.server.der.w < 2020 and box.state.now.lasting_share == 0.4
