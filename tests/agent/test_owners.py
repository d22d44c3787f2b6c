"""An engaged agent keeps inside what owner and installer have set, and leaves a home that is off the grid alone."""

import time

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, driven, stating
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually
from rigs.boxes.local_state import LocalState

from fairvolt.agent.controls import needs_edge
from fairvolt.agent.state import State

MODERN, LEGACY, GEN24 = Quirks(), Quirks(legacy=True), MAKES["Fronius GEN24"]
DRIVEN = ("EPRI", "Fronius", "Fronius GEN24", "FIMER")
BANK = Quirks(charge_in_802=True)


def with_program(**watts):
    return lambda bench: vars(bench.servers[0]).update(watts)


def outputs_kw(box, kw, seconds, **options):
    seen, is_over = [], after(seconds)
    box.drive(kw, 0, lambda: seen.append(box.server.der.w / 1000) or is_over(), **options)
    return seen


def enabled(box):
    settings = box.server.settings().items()
    return [name for (_, name), value in settings if value and name.endswith(("Ena", "StorCtl_Mod"))]


@pytest.mark.parametrize("quirks", [MODERN, LEGACY, GEN24])
def test_a_batterys_job_goes_on_while_its_zone_is_idle_and_help_is_added_to_it(box, quirks):
    box = box(BATTERY_ROW, quirks, prepare=with_program(job_w=-2000))
    box.assume_probed()
    assert outputs_kw(box, 0, 1.5)[-1] == pytest.approx(-2)
    assert len(enabled(box)) == 1
    box.server.job_w = 3000
    assert outputs_kw(box, 0, 1)[-1] == pytest.approx(3)
    helped = outputs_kw(box, 1.5, 2)
    assert (min(helped), helped[-1]) == pytest.approx((3, 4.5), abs=0.01)
    box.drive(-1, 0, box.gives(2, 0))
    box.drive(0, 0, lambda: len(enabled(box)) == 1 and box.gives(3, 0)())
    assert box.driver.lease == 1


@pytest.mark.parametrize(
    ("quirks", "point", "value", "kw"),
    [
        (LEGACY, (124, "MinRsvPct"), 70, 2),
        (BANK, (802, "SoCRsvMin"), 70, 2),
        (BANK, (802, "SoCMin"), 70, 2),
        (BANK, (802, "SocRsvMax"), 50, -2),
        (BANK, (802, "SoCMax"), 50, -2),
        (LEGACY, (124, "ChaGriSet"), 0, -2),
        (BANK, (802, "LocRemCtl"), 1, 2),
        (MODERN, (704, "PFWInjEna"), 1, 2),
    ],
)
def test_a_setting_that_the_owner_changes_meanwhile_binds_until_it_is_put_back(box, quirks, point, value, kw):
    box = box(BATTERY_ROW, quirks)
    box.assume_probed()
    box.drive(kw, 0, box.gives(kw, 0))
    box.server.set(*point, value)
    box.drive(kw, 0, box.gives(0, 0), limit_s=3)
    box.server.set(*point, int(not value))
    box.drive(kw, 0, box.gives(kw, 0))


@pytest.mark.parametrize(
    ("quirks", "point", "value"),
    [
        (MODERN, (701, "ConnSt"), 0),
        (MODERN, (701, "DERMode"), 2),
        (MODERN, (701, "Alrm"), 16),
        (MODERN, (701, "Hz"), 61.5),
        (LEGACY, (122, "ECPConn"), 0),
        (LEGACY, (101, "Evt1"), 16),
        (GEN24, (111, "Hz"), 53),
    ],
)
def test_off_the_grid_its_command_ends_at_once_and_its_voltage_is_no_reading(box, quirks, point, value):
    box = box(BATTERY_ROW, quirks)
    box.assume_probed()
    box.drive(-1, -1, box.gives(-1, -1))
    on_grid, box.server.job_w = box.server.get(*point) or 0, 1500
    box.server.set(*point, value)
    box.drive(-1, -1, lambda: not enabled(box), limit_s=1)
    writes = box.server.writes
    assert outputs_kw(box, -1, 1.5)[-1] == pytest.approx(1.5)
    assert (box.server.writes, box.driver.reading, box.driver.lease) == (writes, None, 1)
    assert "off the grid" in box.driver.problem
    box.server.job_w = 0
    box.server.set(*point, on_grid)
    box.drive(0, -1, box.gives(0, -1))


@pytest.mark.parametrize("quirks", [MODERN, LEGACY])
def test_what_a_cut_takes_from_a_job_is_not_taken_for_the_zones_doing(box, quirks):
    box = box(BATTERY_ROW, quirks, prepare=with_program(job_w=5000))
    box.assume_probed()
    outputs_kw(box, 0, 1.5)
    assert outputs_kw(box, 0, 3, scale=0.2)[-1] == pytest.approx(1, abs=0.01)
    assert box.driver.reading.job_kw == pytest.approx(1, abs=0.01)


def test_a_home_that_is_off_the_grid_is_not_probed(box):
    box = box(SOLAR_ROW, MODERN, prepare=stating(701, Hz=63))
    assert "off the grid" in box.engage()
    assert box.server.writes == 0


def test_a_roof_that_has_only_tripped_still_reads_the_grid(box):
    box = box(SOLAR_ROW, MODERN, prepare=stating(701, ConnSt=0))
    box.bench.sun, box.bench.source_pu = 0, 1.06
    eventually(lambda: box.driver.reading and box.driver.reading.v_pu > 1.05)


@pytest.mark.parametrize("quirks", [MODERN, MAKES["FIMER"]], ids=["it tells its sun", "it does not"])
def test_an_export_limit_is_lifted_neither_at_rest_nor_by_a_spill(box, quirks):
    box = box(SOLAR_ROW, quirks, prepare=with_program(own_limit_w=2000))
    eventually(box.gives(2, 0))
    box.assume_probed()
    seen = [kw for spill_kw in (0, -0.5, -3, 0) for kw in outputs_kw(box, spill_kw, 2)]
    assert min(seen) < 1.01
    assert (max(seen), seen[-1]) == pytest.approx((2, 2), abs=0.02)


def by_default(box, make, **watts):
    """Nobody has said whether its home has an export limit."""
    box = box(SOLAR_ROW, quirks := MAKES.get(make, MODERN), prepare=with_program(**watts), no_export_limit=False)
    eventually(box.gives(watts.get("own_limit_w", 4000) / 1000, 0))
    box.assume_probed(*[needs_edge("curtailment")] * quirks.limit_on_edge)
    return box


@pytest.mark.parametrize("make", DRIVEN)
def test_nor_by_a_cut_of_a_roof_without_caps(box, make):
    box = by_default(box, make, own_limit_w=2000)
    seen = outputs_kw(box, 0, 3, scale=0.6)
    assert (min(seen), max(seen)) == pytest.approx((2, 2), abs=0.02)
    assert "no_export_limit" in box.driver.problem
    box.server.own_limit_w = None
    assert max(outputs_kw(box, 0, 2, scale=0.6)) <= 3


@pytest.mark.parametrize("make", DRIVEN)
def test_nor_if_the_homes_load_falls_while_its_zone_spills(box, make):
    box = by_default(box, make)
    box.drive(-1, -1, lambda: box.gives(4, -1)() and "no_export_limit" in box.driver.problem)
    box.server.own_limit_w = 2000
    assert outputs_kw(box, -1, 3)[-1] < 2.02
    box.drive(0, -1, lambda: not box.driver.problem)
    assert not box.written("WMaxLimPct")


def after_a_night(box):
    """Its box restarts in the dark, and its command lapses at dawn."""
    box.bench.sun = 0
    eventually(box.gives(0, 0))
    box.restart()
    box.drive(0, 0, lambda: box.driver.writing, scale=0.6)
    outputs_kw(box, 0, 1, scale=0.6)
    box.bench.sun = 0.3
    eventually(lambda: box.driver.lease > 1)
    outputs_kw(box, 0, 1.5, scale=0.6)
    box.bench.sun = 0.8
    return max(outputs_kw(box, 0, 2, scale=0.6))


@pytest.mark.parametrize(("watts", "kw"), [({}, 2.985), ({"own_limit_w": 2000}, 2)])
def test_a_cut_leaves_a_roof_what_it_gave_before_though_its_box_restarts_at_night(box, watts, kw):
    box = by_default(box, "FIMER", **watts)
    outputs_kw(box, 0, 2, scale=0.6)
    assert after_a_night(box) == pytest.approx(kw, abs=0.01)


def test_a_cut_of_an_earlier_release_keeps_its_limit(box):
    box = by_default(box, "FIMER")
    box.state.save(level_kw=State().level_kw)
    box.bench.sun = 0.3
    eventually(lambda: box.driver.reading.p_kw < 1.51)
    outputs_kw(box, 0, 2, scale=0.6)
    assert after_a_night(box) == pytest.approx(2.985, abs=0.01)


def test_a_cut_in_the_dark_keeps_to_the_most_that_the_roof_gave_by_day(box):
    box = by_default(box, "FIMER", own_limit_w=2000)
    box.restart()  # the first start saw the roof before its export limit had taken hold
    box.drive(0, 0, after(1))
    box.bench.sun = 0
    box.drive(0, 0, lambda: box.driver.reading.p_kw < 0.02)
    outputs_kw(box, 0, 2, scale=0.6)
    box.bench.sun = 0.8
    assert max(outputs_kw(box, 0, 3, scale=0.6)) == pytest.approx(2, abs=0.02)


@still_broken("nothing shows its export limit then, and a lower limit would keep it dark")
def test_nor_by_a_cut_in_the_dark(box):
    box = by_default(box, "FIMER", own_limit_w=2000)
    kw = after_a_night(box)
    assert 1.99 < kw < 3
    assert_mended(kw < 2.02, kw)


@still_broken("only a limit of 0 holds a cut and can lift no export limit")
def test_nor_if_the_homes_load_falls_under_a_cut_without_caps(box):
    box = by_default(box, "FIMER")
    box.drive(0, 0, box.gives(2.985, 0), scale=0.6)
    box.server.own_limit_w = 2000
    kw = outputs_kw(box, 0, 3, scale=0.6)[-1]
    assert kw < 3.02
    assert_mended(kw < 2.02, kw)


def test_a_replaced_roof_does_not_inherit_what_the_old_one_was_allowed(box):
    box = by_default(box, "FIMER")
    box.drive(0, 0, box.gives(2.985, 0), scale=0.6)
    box.server.serial, box.server.own_limit_w = "NEW", 2000
    box.server.set(1, "SN", "NEW")
    eventually(lambda: box.gives(2, 0)() and box.driver.reading.p_kw < 2.01)
    box.assume_probed()
    assert max(outputs_kw(box, 0, 3, scale=0.6)) < 2.02
    assert box.driver.writing


@pytest.mark.parametrize(("quirks", "job_kw", "source_pu"), [(LEGACY, 3, 0.955), (MODERN, -3, 1.045)])
def test_near_the_edge_of_the_band_the_probe_only_adds_to_a_job_that_holds_it(box, quirks, job_kw, source_pu):
    box = box(BATTERY_ROW, quirks, prepare=with_program(job_w=1000 * job_kw))
    box.bench.source_pu, shares = source_pu, []
    time.sleep(1)
    box.driver.ask_for_probe()
    eventually(lambda: shares.append(box.server.der.w / 1000 / job_kw) or not box.driver.probe_wanted, 60)
    assert box.state.now.engaged, box.driver.refusal
    assert (min(shares), max(shares)) == pytest.approx((1, 3.5 / 3), abs=0.01)
    assert min(job_kw * value for value in box.written("VarSet") + box.written("VArMaxPct")) >= 0


def test_a_release_stops_a_twin_that_commands_only_vars(box):
    box = driven(box, SOLAR_ROW, MODERN)
    box.drive(0, -1, lambda: enabled(box) == ["VarSetEna"])
    twin, twin_state, box.state = box.driver, box.state, LocalState()
    box.state.now = twin_state.now

    def cut_off(*_, **__):
        twin_state.may_write = False
        raise TimeoutError

    def is_released():
        twin_state.may_write &= twin.lease == 1  # for another, it would have to ask its neighbors
        return box.state.now.to_restore is None

    twin_state.save, box.driver = cut_off, box.start(box.state)
    box.driver.release_wanted = True
    box.drive(0, -1, is_released, [twin])
    box.drive(0, -1, after(1), [twin])
    assert changed(box) == {}
