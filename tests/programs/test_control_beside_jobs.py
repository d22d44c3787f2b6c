"""Control, the audit and the accounts, where batteries have jobs of their own."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.owned_fleets import tariff_evening, with_programs
from rigs.grids.switched_grids import outage, two_feeders
from rigs.grids.tiny_grids import Driver, event, fitted, tiny
from rigs.processes.newcomer import plan_join
from rigs.processes.real_cluster import exit_without_breach, fairvolt, summary_of
from rigs.runs.one_part import started

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.fairness.ratios import Outputs
from fairvolt.audit.physics.plant import Plant
from fairvolt.cluster.grid_process.description import read_ratings
from fairvolt.cluster.prepare_agents import sparing_jobs
from fairvolt.commissioning.commission import commission
from fairvolt.control.inverter.jobs import Jobs
from fairvolt.control.inverter.lag_of_vars import LagOfVars
from fairvolt.errors import InputError
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.launch.compare.central import CentralControl
from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.simulation.simulate import simulate
from fairvolt.units import TICK_S


def street(weakness=5):
    return lay_out([Feeder(20, 20, 14, weakness)], np.random.default_rng(1))


def evening(*events):
    world = tariff_evening(street(), 5, 55, 105.0, solar=0.2, load=0.4, source_pu=1.02)
    return replace(world, events=tuple(sorted([*world.events, *events], key=lambda each: each.at_s)))


def run(world, rule="corridor", control=VirtualCluster):
    blocks = []
    RegionRun(world, control(world, rule, np.arange(len(world.devices)) % 3, 3), blocks.append, world.ticks).run()
    return blocks[0]


def judged(world, *blocks):
    auditor = Auditor(world)
    for block in blocks:
        auditor.feed(block)
    return auditor.findings()


def breaches(findings):
    return {breach.rule for tally in (*findings.promises.values(), findings.record) for breach in tally.breaches}


@pytest.fixture(scope="module")
def tariff():
    world = evening()
    world = fitted(world, {"vars_only": world.has_job & (np.cumsum(world.has_job) == 1)})
    return world, run(world)


def test_a_tariff_that_would_break_the_band_both_ways_keeps_every_promise(tariff):
    world, block = tariff
    alone = run(world, "none")
    assert alone.v_pu.min() < 0.94 and alone.v_pu.max() > 1.055
    assert not breaches(judged(world, block))
    assert not block.cmd_kw[:, world.devices.vars_only].any() and block.cmd_kvar[:, world.devices.vars_only].any()
    assert (block.soc >= np.minimum(world.devices.soc, world.devices.soc_reserve) - 1e-7).all()
    left_alone = judged(world, alone)
    assert not left_alone.promises["harm"].breaches
    assert not any(left_alone.accounts[name].any() for name in ("battery_kwh", "battery_cycles", "bought_kwh"))


def test_as_agents_drive_them_batteries_with_a_job_give_kw_only_in_the_reserve():
    block = run(world := sparing_jobs(replace(evening(), load=1.2)))
    added_kw, reserve = block.cmd_kw[:, world.has_job], np.maximum.accumulate(abs(block.ratio) > 1)[:, world.has_job]
    assert not added_kw[~reserve].any() and block.cmd_kvar[:, world.has_job][~reserve].any()
    assert added_kw[reserve].any()
    assert not breaches(judged(world, block))


def test_the_pilots_inverters_do_the_jobs_that_simulated_ones_do(tmp_path):
    for name in ("pymodbus", "sunspec2", "opender", "opendssdirect"):
        pytest.importorskip(name, reason="needs fairvolt[pilot]")
    from fairvolt.launch.pilot import plant
    from fairvolt.launch.pilot import street as rig

    case = rig.case("noon-programs", rig.street(tmp_path, 6))
    last = max(case.boxes)
    del case.boxes[last]
    real, simulated = plant.Plant(case), run(replace(case.scenario, duration_s=60.0), "none")
    given_kw = np.array([real.step(tick)["p_kw"] for tick in range(600)])[50::50, last - 1 :]
    assert given_kw == pytest.approx(simulated.p_kw[50::50, last - 1 :], abs=0.01)
    assert np.ptp(given_kw, axis=0).min() > 1


def test_a_nearly_full_battery_whose_job_falls_from_full_power_stays_fair():
    world = with_programs(street())
    world = replace(
        world,
        events=(
            event(0, "program", devices=np.flatnonzero(world.has_job)[:1], profile=np.array([[50, -1], [60, -0.6]])),
        ),
    )
    world = fitted(
        replace(world, duration_s=60.0, load=0.2, source_pu=1.04),
        {"soc": np.where(np.cumsum(world.has_job) == 1, 0.93, 0.5)},
    )
    block = run(world)
    assert abs(block.ratio[-1]).min() > 0.1
    assert not breaches(judged(world, block))


def test_the_central_yardstick_knows_the_jobs():
    assert judged(evening(), run(evening(), "central", CentralControl)).spells.longest_s < 6


def test_the_audit_sees_help_that_replaces_a_job(tariff):
    world, block = tariff
    assert "unfair" in breaches(judged(world, replace(block, p_kw=block.p_kw - block.job_kw * (block.cmd_kw != 0))))


def test_the_audit_sees_a_spent_reserve_and_kw_that_nobody_lent(tariff):
    world, block = tariff
    stricter = fitted(world, {"soc_reserve": world.devices.soc * world.has_job, "vars_only": world.has_job})
    assert {"charge", "kW from vars only"} <= breaches(judged(stricter, block))


def test_crashes_cuts_and_retirements_beside_jobs_keep_every_promise(tmp_path):
    rows = np.flatnonzero(evening().has_job)
    world = evening(
        event(12, "capacity", devices=rows[:3], scale=0.4),
        event(20, "retire", devices=rows[3:4]),
        event(62, "crash", devices=rows[2:8], down_s=1, disk="kept"),
        event(66, "crash", devices=rows[8:12], down_s=4, disk="kept"),
    )
    promises = simulate(world, tmp_path, jobs=1)["promises"]
    assert all(each["kept"] for each in promises.values()) and promises["durability"]["exercised"]


@pytest.mark.parametrize("down_s", [3, 5])
def test_a_restart_beside_a_job_ramps_from_the_actual_output(monkeypatch, down_s):
    crash = event(20, "crash", devices=np.flatnonzero(evening().has_job), down_s=down_s, disk="kept")
    world = replace(evening(), duration_s=36.0, events=evening(crash).events[:-1])
    block = run(world)
    assert not breaches(judged(world, block)) and (block.epoch[-1, world.has_job] > 1).all()
    start = Jobs.start

    def without_tails(jobs, settings):
        start(jobs, settings)
        jobs._widest_tail_kw = 0

    monkeypatch.setattr(Jobs, "start", without_tails)
    assert "ramp after restart" in breaches(judged(world, run(world)))


def test_a_restart_beside_a_moving_job_ramps_from_the_output():
    rows = np.flatnonzero(evening().has_job)
    idle, charge = event(0, "program", devices=rows, to=0), event(24, "program", devices=rows, to=-1, over_s=5)
    events = idle, event(20, "crash", devices=rows, down_s=4, disk="kept"), charge
    world = fitted(replace(evening(), source_pu=0.92, duration_s=45.0, events=events), poll_s=1, dead_s=0.5, lag_s=2.2)
    block = run(world)
    assert (block.epoch[-1, rows] > 1).all()
    first, added_kw = (block.epoch[:, rows] > 1).argmax(axis=0), block.p_kw - block.job_kw
    jump_kw = np.min([abs(block.cmd_kw[first, rows] - added_kw[first - back, rows]) for back in range(1, 12)], axis=0)
    steps = (jump_kw / (world.devices.ramp_kw_s[rows] * TICK_S)).max()
    assert steps < 1.01


def test_a_restart_does_not_wait_out_a_job_that_keeps_moving():
    world = with_programs(street(0.3))
    rows = np.flatnonzero(world.has_job)
    events = event(1, "program", devices=rows, to=1, over_s=20), event(5, "crash", devices=rows, down_s=1, disk="kept")
    block = run(replace(world, duration_s=30.0, solar=0.0, source_pu=1.0, events=events))
    at_rating = block.p_kw[115, rows] >= 0.999 * world.devices.kw[rows]  # these show no tail, and must wait it out
    assert at_rating.sum() == 3 and (block.epoch[114, rows[~at_rating]] > 1).all()
    assert (block.epoch[-1, rows] > 1).all()


@pytest.mark.real_time
def test_on_real_processes_too(tmp_path):
    write_scenario(replace(evening(), duration_s=20.0, events=evening().events[:1]), tmp_path / "scenario")
    done = fairvolt("run", tmp_path / "scenario", "--out", out := tmp_path / "out")
    assert done.returncode == exit_without_breach(out), done.stdout + done.stderr
    assert summary_of(out)["v_max_pu"] > 1.055 and summary_of(out)["battery_kwh"] > 0


def test_a_battery_that_is_installed_later_brings_its_owners_choices():
    world = tiny([-1, 0], [{"bus": 1, "kind": "solar", "kw": 5}], load_kw=[0, 3])
    battery = {"device": "new", "bus": "b1", "kind": "battery", "kva": 6, "kw": 5, "kwh": 10, "ramp_kw_s": 2}
    battery |= {"soc": 0.5, "soc_min": 0.1, "soc_max": 0.9}
    choices = {"program": "Self-Consumption", "soc_reserve": 0.3, "vars_only": True, "vars_first": "yes"}
    join = Join.decode(plan_join(world, np.zeros(1, int), 1, battery | choices).encode())
    assert [join.settings[name] for name in ("has_job", "soc_min", "vars_only")] == [True, 0.3, True]
    assert join.settings["vars_first"] and with_device(world, join).devices.vars_first[-1]
    driver = Driver(world)
    driver.grid.grow(with_device(world, join))
    plates = driver.grid.nameplates()
    plates["enrolled"] = True
    driver.grid.restore(plates)
    assert driver.step()["p_kw"] == pytest.approx([5, -2])
    for name in ("program", "vars_only", "vars_first"):
        with pytest.raises(InputError, match=name):
            read_ratings(battery | {name: ["perhaps"]})


@pytest.mark.parametrize(("share", "source_pu"), [(1, 0.9), (-1, 0.9), (-1, 1.1), (0.3, 0.9)])
@pytest.mark.parametrize("lag_error", [1, 0.05])
def test_job_and_command_together_stop_at_the_edge_of_the_charge(share, source_pu, lag_error):
    schedule = event(0, "program", devices=[0, 1, 2], to=share)
    world = tiny([-1, 0], [{"bus": 1, "kwh": 0.3}] * 3, events=[schedule], links=[(0, 1), (1, 2), (0, 2)])
    world = replace(world, source_pu=source_pu, duration_s=120.0)
    block = run(fitted(world, {"soc_reserve": [0.3] * 3}, poll_s=1.0, dead_s=0.5, lag_s=4.0, lag_error=lag_error))
    assert block.soc.min() > 0.3 - 2e-7 and block.soc.max() < 0.9 + 2e-7
    assert abs(block.cmd_kw).max() > 3


def test_inside_the_guard_every_battery_does_just_what_it_would_alone():
    world = replace(with_programs(street(0.3)), duration_s=60.0, solar=0.0, source_pu=1.01)
    world = fitted(world, {"kwh": world.devices.kwh / 50, "soc_target": np.where(world.has_job, 0.9, np.nan)})
    block = run(world)
    assert np.ptp(block.soc, axis=0).max() > 0.1
    assert np.array_equal(block.soc, run(world, "none").soc)


def test_an_outage_may_use_the_reserve():
    world = two_feeders(*outage(2, 20), duration_s=30, reenter_s=2, reenter_ramp_s=2)
    world = fitted(world, {"program": [1, 0] * 3, "soc_reserve": [0.5, 0] * 3})
    block = run(world)
    assert block.soc[-1, 2] < 0.498 and block.soc[-1, 0] == 0.5
    assert not breaches(judged(world, block))


@pytest.mark.parametrize(
    "meters", [{}, {"poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.0}, {"poll_s": 0.7, "lag_s": 2.2, "lag_error": 0.4}]
)
def test_a_controller_finds_the_job_from_its_output_alone(meters):
    world = tiny([-1, 0], [{"bus": 1}], events=[event(0, "program", devices=[0], to=0.5, over_s=20)], duration_s=30)
    driver, jobs = Driver(world := fitted(world, **meters)), started(Jobs, commission(world).settings)
    lags = started(LagOfVars, commission(world).settings)
    for tick in range(250):
        lags.step(measured := driver.hold(kw=3 * np.sin(tick / 7), kvar=2))
        jobs.step(measured, lags, np.ones(1, "f4"))
    assert jobs.kw[:] == pytest.approx([5], abs=2e-3)


def accounts_after(commands_kw, soc, ticks, sun):
    """Of a home that draws 3 kW, with a roof of 10 and a lossless battery. The commands last for 36 s."""
    devices = [{"bus": 1, "kind": "solar"}, {"bus": 1, "soc": soc, "efficiency": 1}]
    world = fitted(replace(tiny([-1, 0], devices, load_kw=[0, 3], duration_s=600), solar=sun), {"program": [0, 1]})
    driver = Driver(world)
    driver.hold(360, kw=commands_kw)
    driver.hold(ticks - 360)
    driver.grid.close()
    return judged(world, *driver.blocks).accounts


def test_a_spill_makes_a_home_buy_only_what_it_lacks():
    accounts = accounts_after([-9, 0], 0.9, 400, sun=1)
    assert accounts["curtailed_kwh"] == pytest.approx([0.09, 0], abs=1e-4)
    assert accounts["bought_kwh"] == pytest.approx([0.02, 0], abs=1e-3)


def test_charge_that_was_exported_for_the_zone_is_bought_when_the_battery_runs_out_early():
    soon, later = (accounts_after([0, 4], 0.115, ticks, sun=0) for ticks in (400, 5000))
    assert soon["battery_kwh"] == pytest.approx([0, 0.04], abs=1e-4) == later["battery_kwh"]
    assert (soon["bought_kwh"][1], later["bought_kwh"][1]) == pytest.approx((0, 0.04), abs=1e-3)


@pytest.mark.parametrize(("family", "seed"), [("hardware", 44004), ("hardware", 44103), ("feeders", 2)])
def test_the_campaigns_trait_adds_programs_and_nothing_else(tmp_path, family, seed):
    if family == "feeders":
        pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    plain, case = (draw_case(seed, family, wishes=Wishes(forced)) for forced in ((), ("programs",)))
    assert case.traits == (*plain.traits, "programs")
    assert case.scenario.has_job.any() and not plain.scenario.has_job.any()
    assert all(each["kept"] for each in simulate(case.scenario, tmp_path, jobs=1)["promises"].values())


@pytest.mark.parametrize(
    ("job_was_kw", "short_kw", "counts"),
    [(0, 1e-5, True), (0, 0.05, False), (0.2, 0.2, True), (0.2, 0.25, False), (-0.2, 1e-5, True), (-0.2, 0.05, False)],
)
def test_a_command_is_at_its_limit_only_if_a_job_of_late_left_it_no_more(job_was_kw, short_kw, counts):
    world = evening()
    earlier, now = (run(replace(world, duration_s=0.5, events=()), "none") for _ in range(2))
    limit_kw = Outputs(Plant(world), now, earlier).table.corners.inject_limit_kw
    big = Plant(fitted(world, {"kwh": 1000 * world.devices.kwh}))  # so that its table is flat from 1 to 2
    full_kvar, rising = 0.44 * world.devices.kva.astype("f4"), np.linspace(0.1, 0.5, 5, dtype="f4")[:, None]
    now.cmd_kw[:], now.cmd_kvar[:] = limit_kw - short_kw, full_kvar
    now.p_kw[:], now.q_kvar[:] = now.job_kw + rising * limit_kw, rising * full_kvar
    has_room = world.has_job & (world.devices.soc > world.devices.soc_reserve + 0.05) & (limit_kw[0] > 0.5)
    has_room &= now.job_kw[0] >= 0  # one that takes leaves the same limit whatever its size
    known_kw = np.sort([now.job_kw[-1:], now.job_kw[-1:] + np.float32(job_was_kw) * world.has_job], axis=0)
    arriving = Outputs(big, now, earlier, known_job_kw=known_kw).arriving
    assert has_room.any() and (arriving.at_limit(1)[:, has_room] == counts).all()
