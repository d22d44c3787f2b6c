"""An export limit with no end is held in a roof's `WMax`, and no write of that moves the output past the ramp."""

import time
from concurrent.futures import Future
from itertools import pairwise

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import SOLAR_ROW, Box, after, changed
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.standby_box import LEGACY, MODERN, change, engaged

from fairvolt.agent.power_cap import Limited
from fairvolt.agent.set_points import Allowed

BY_DEFAULT = {"no_export_limit": False}
RAMP_KW_S = 1

either_word = pytest.mark.parametrize("options", [{}, BY_DEFAULT], ids=["no export limit", "by default"])


def limit(box, lasting, in_force=None, is_known=True):
    box.driver.limit_wanted = share = lasting if in_force is None else in_force
    box.driver.standby.power_cap.limited = Limited(share, lasting, is_known)


def stored_kw(box):
    return box.server.get(121 if box.server.quirks.legacy else 702, "WMax") / 1000


def settles(box, kw, stored, scale=1):
    def is_there():
        return box.gives(kw, -1)() and stored_kw(box) == pytest.approx(stored, abs=0.03)

    box.drive(0, -1, is_there, scale=scale, limit_s=40)


def is_commanded(box):
    return any(value for (_, name), value in box.server.settings().items() if name in ("WMaxLimPctEna", "WMaxLim_Ena"))


def outputs_allowed(box):
    """A list that gets the time and the output that the registers allow, after each request that writes."""
    server, take, seen = box.server, box.server._take_write, []

    def noting(*request):
        answer = take(*request)
        limit_w = server._value("limit") if is_commanded(box) else server.der.most_w
        seen.append((time.monotonic(), min(limit_w / 1000, stored_kw(box), 4)))
        return answer

    server._take_write = noting
    return seen


def without_dips(seen):
    """Between the two requests that move `WMax` and the percentage of it."""
    return [now for last, now, next_ in zip(seen, seen[1:], seen[2:], strict=False) if now[1] >= min(last[1], next_[1])]


def assert_ramped(seen, poll_s):
    kept = without_dips(seen)
    moves = [kept[0], *(now for last, now in pairwise(kept) if now[1] != last[1])]
    for (at_s, kw), (next_s, next_kw) in pairwise(moves):
        assert abs(next_kw - kw) <= RAMP_KW_S * min(next_s - at_s + poll_s / 2, 2 * poll_s) + 0.06, (kw, next_kw)


@either_word
@pytest.mark.parametrize("quirks", [MODERN, LEGACY], ids=["modern", "legacy"])
def test_it_outlasts_the_box_and_goes_back_at_a_release(box, quirks, options):
    box = engaged(box, quirks, SOLAR_ROW, **options)
    limit(box, 0.2)
    settles(box, 1, 1)
    box.drive(0, -1, lambda: not box.driver.problem and box.driver.withheld_kw > 2.9)
    box.drive(0, -1, lambda: is_commanded(box) != bool(options))  # by default none stays, to lift a home's own
    box.driver.close()
    eventually(lambda: abs(box.server.der.var + 1000) > 100)  # its commands have lapsed
    assert not is_commanded(box) and box.server.der.w < 1020
    box.driver, sent = box.start(box.state), len(box.written("WMax"))
    limit(box, 1, is_known=False)  # as on an empty disk
    box.drive(0, -1, after(4))
    assert len(box.written("WMax")) == sent
    box.release()
    assert box.server.settings() == box.as_found


@either_word
def test_limits_and_derates_come_and_go_along_the_ramp(box, options):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": RAMP_KW_S}, **options)
    settles(box, 4, whole := stored_kw(box))
    seen = outputs_allowed(box)
    box.drive(0, -1, after(1))
    for share, scale, kw in ((0.2, 1, 1), (0.6, 1, 3), (0.6, 0.5, 1.5), (1, 0.5, 2.4875), (1, 1, whole)):
        limit(box, share)
        box.driver.allowed = Allowed(scale, True)
        settles(box, min(kw, 4), kw, scale)
    assert_ramped(seen, box.settings.poll_s)


@either_word
def test_one_with_an_end_moves_it_only_to_make_way_for_a_command(box, options):
    box = engaged(box, MODERN, SOLAR_ROW, **options)
    limit(box, 0.4)
    settles(box, 2, 2)
    limit(box, 0.4, 0.2)
    box.drive(0, -1, after(1))
    settles(box, 2 if options else 1, 2)
    assert box.driver.keeps_to(0.2) != bool(options)
    limit(box, 0.4, 0.6)
    if options:
        box.drive(0, -1, lambda: "a lower limit" in box.driver.problem)
    settles(box, *((2, 2) if options else (3, 3)))
    limit(box, 0.4)
    settles(box, 2, 2)


@either_word
def test_without_witnesses_it_rises_only_under_a_command(box, options):
    box = engaged(box, MODERN, SOLAR_ROW, **options)
    whole = stored_kw(box)
    limit(box, 0.2)
    settles(box, 1, 1)
    box.state.save_in_background = lambda **changes: Future()
    limit(box, 0.6)
    if options:
        box.drive(0, -1, lambda: "its witnesses" in box.driver.problem)
        assert stored_kw(box) == 1
    else:
        settles(box, 3, whole)


def test_without_witnesses_it_rises_to_a_derate(box):
    box = engaged(box, MODERN, SOLAR_ROW)
    change(box, 0.5)
    limit(box, 0.2)
    settles(box, 0.5, 0.5, scale=0.5)
    box.state.save_in_background = lambda **changes: Future()
    limit(box, 0.2, 0.8)
    box.drive(0, -1, lambda: stored_kw(box) > 1 or "its witnesses" in box.driver.problem, scale=0.5, limit_s=40)
    settles(box, 2, 2.4875, scale=0.5)
    del box.state.save_in_background
    box.restart()
    box.release()
    assert box.server.settings() == box.as_found


def test_it_is_stored_and_lifted_under_a_pause(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    whole, box.driver.allowed = stored_kw(box), Allowed(1, True, idle=True)
    limit(box, 0.4)
    box.drive(0, 0, lambda: stored_kw(box) == 2 and box.driver.let_go_scale)
    limit(box, 1)
    box.drive(0, 0, lambda: stored_kw(box) == whole and box.driver.let_go_scale)


@still_broken("its `WMax` has risen for the higher limit, and a dead box cannot lower it")
def test_it_comes_back_though_the_box_dies_under_a_higher_one(box):
    box = engaged(box, MODERN, SOLAR_ROW)
    limit(box, 0.4)
    settles(box, 2, 2)
    limit(box, 0.4, 0.6)
    settles(box, 3, 3)
    box.driver.close()
    eventually(lambda: not is_commanded(box))
    assert stored_kw(box) <= 3
    assert_mended(stored_kw(box) == 2, stored_kw(box))


def retire(box):
    change(box, 1, enrolled=False)
    box.drive(0, 0, lambda: not box.driver.writing)


@pytest.mark.parametrize("leave", [Box.release, retire])
@pytest.mark.parametrize(
    ("options", "lasting", "in_force", "stored"),
    [(BY_DEFAULT, 0.4, 0.4, 2), ({}, 0.6, 0.4, 3)],
    ids=["stored", "and commanded below that"],
)
def test_a_release_or_a_retirement_ends_it_along_the_ramp(box, options, lasting, in_force, stored, leave):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": RAMP_KW_S}, **options)
    whole = stored_kw(box)
    limit(box, lasting, in_force)
    settles(box, 2, stored)
    seen = outputs_allowed(box)
    leave(box)
    assert stored_kw(box) == whole and not is_commanded(box)
    assert max(later - earlier for (_, earlier), (_, later) in pairwise([(0, 2), *seen])) < 0.4


@pytest.mark.parametrize("is_released", [False, True], ids=["a resume", "a release"])
def test_a_flight_needs_one_note_and_a_box_that_dies_on_it_still_knows_the_installers_value(box, is_released):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": RAMP_KW_S}, **BY_DEFAULT)
    limit(box, 0.2)
    settles(box, 1, 1)
    save, notes = box.state.save, []
    box.state.save = lambda **changes: (save(**changes), notes.append(changes.get("rises_w")))
    limit(box, 1)
    box.driver.release_wanted = is_released
    box.drive(0, -1, lambda: stored_kw(box) > 2)
    box.driver.close()
    assert stored_kw(box) < 4 and len({tuple(each) for each in notes if each}) == 1
    box.restart()
    box.release()
    assert box.server.settings() == box.as_found and not box.state.now.rises_w


@pytest.mark.parametrize("has_witnesses", [True, False])
def test_by_default_stairs_take_over_as_a_limit_of_0_ends_but_nobody_waits_for_them(box, has_witnesses):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": RAMP_KW_S}, **BY_DEFAULT)
    whole = stored_kw(box)
    limit(box, 1, 0)
    box.drive(0, -1, lambda: box.written("WMaxLimPct")[-3:] == [0, 0, 0])
    assert stored_kw(box) == whole
    if not has_witnesses:
        box.state.save_in_background = lambda **changes: Future()
    seen, earlier = outputs_allowed(box), len(box.written("WMax"))
    limit(box, 1)
    box.drive(0, -1, lambda: not is_commanded(box), limit_s=40)
    settles(box, 4, whole)
    stairs_w = box.written("WMax")[earlier:]
    assert has_witnesses == bool(stairs_w) and all(watts > 4000 for watts in stairs_w)  # where a dead box leaves it
    assert max(later - earlier for (_, earlier), (_, later) in pairwise([(0, 0), *without_dips(seen), seen[-1]])) < 0.4


_LOOKS_THE_SAME = still_broken("a stored limit looks just like an installer's export limit, which must stay")


@pytest.mark.parametrize(
    ("share", "scale", "kw"),
    [pytest.param(0.4, 1, 2, marks=_LOOKS_THE_SAME), (1, 0.5, 2.4875)],
    ids=["a limit", "a derate"],
)
def test_a_cap_that_a_restore_has_forgotten_is_known_again_once_its_change_is_repeated(box, share, scale, kw):
    box = engaged(box, MODERN, SOLAR_ROW, replace_curve=False, **BY_DEFAULT)
    backup = box.state.now
    for is_restored in (True, False):
        limit(box, share)
        change(box, scale)
        settles(box, kw, kw, scale)
        if is_restored:
            box.driver.close()
            box.state.now = backup
            box.restart()
    box.release()
    assert (702, "VAMax") not in changed(box)
    assert_mended((702, "WMax") not in changed(box), box.as_found[702, "WMax"] / 1000 - stored_kw(box))


@pytest.mark.parametrize(("share", "scale"), [(0.4, 1), (1, 0.402)], ids=["a limit", "a derate"])
def test_an_installers_cap_from_before_this_start_stays_though_a_change_equals_it(box, share, scale):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    box.driver.close()
    box.server.set(702, "WMax", 2000)
    box.restart()
    limit(box, share)
    change(box, scale)
    settles(box, 2, 2, scale)
    box.drive(0, -1, after(1), scale=scale)
    box.release()
    assert changed(box) == {(702, "WMax"): 2000}


@pytest.mark.parametrize("stairs", [0, 2], ids=["while they are noted", "between two"])
def test_a_cap_that_its_installer_sets_on_the_stairs_of_a_release_stays(box, stairs):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": RAMP_KW_S}, **BY_DEFAULT)
    limit(box, 0.2)
    settles(box, 1, 1)
    save, wait, earlier = box.state.save, box.driver._pace.wait, len(box.written("WMax"))

    def installer(is_due):
        if is_due and len(box.written("WMax")) == earlier + stairs:
            box.server.set(702, "WMax", 3333)

    box.state.save = lambda **changes: (save(**changes), installer(changes.get("rises_w")))
    box.driver._pace.wait = lambda seconds: (wait(seconds), installer(stairs))
    box.release()
    assert changed(box) == {(702, "WMax"): 3333}


def test_an_inverter_whose_timers_are_changed_under_a_limit_is_handed_back(box):
    box = engaged(box, MODERN, SOLAR_ROW)
    limit(box, 1, 0.4)
    box.drive(0, -1, box.gives(2, -1))
    save = box.state.save

    def save_as_its_controller_follows(**changes):
        save(**changes)
        box.driver.release_wanted = not box.state.now.engaged

    box.state.save = save_as_its_controller_follows
    box.server.set(704, "VarSetRvrtTms", 60)
    box.server.set(704, "WMaxLimPctRvrtTms", 0)
    box.drive(0, -1, lambda: box.state.now.to_restore is None)
    assert not is_commanded(box)


def test_an_installers_cap_stays_though_a_later_limit_equals_it(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    box.drive(0, -1, box.gives(4, -1))
    box.server.set(702, "WMax", 2000)
    limit(box, 0.4)
    settles(box, 2, 2)
    box.release()
    assert stored_kw(box) == 2


def test_stairs_that_are_too_fine_to_tell_apart_come_further_apart_instead(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    limit(box, 0.4)
    settles(box, 2, 2)
    box.driver.close()
    box.settings.controller["ramp_kw_s"] = 0.01
    box.restart()
    box.driver.allowed, seen = Allowed(1, False), outputs_allowed(box)
    box.drive(0, 0, lambda: stored_kw(box) > 2.07)
    (first_s, first_kw), *_, (last_s, last_kw) = (now for last, now in pairwise([(0, 2), *seen]) if now[1] > last[1])
    assert 0.008 < (last_kw - first_kw) / (last_s - first_s) <= 0.01


def test_a_retirement_takes_it_out(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    whole = stored_kw(box)
    limit(box, 0.4)
    settles(box, 2, 2)
    change(box, 1, enrolled=False)
    assert stored_kw(box) == whole


def test_by_default_no_command_stays_for_one_that_the_inverter_refuses_to_store(box):
    box = engaged(box, MODERN, SOLAR_ROW, **BY_DEFAULT)
    box.server.quirks = MODERN._replace(fixed_caps=True)
    limit(box, 0.4)
    box.drive(0, -1, lambda: box.written("WMax")[-1] == 2000)
    box.drive(0, -1, lambda: box.gives(4, -1)() and not is_commanded(box), limit_s=5)
    sent = len(box.written("WMaxLimPct"))
    box.drive(0, -1, after(4))
    assert len(box.written("WMaxLimPct")) == sent
    assert not box.driver.keeps_to(0.4) and not box.driver.standby.power_cap.will_hold(0.4)
