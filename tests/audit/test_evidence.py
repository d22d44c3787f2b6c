"""An outage, an order or a standby curve excuses only what it must, and is charged with no more than it did."""

from dataclasses import replace

import pandas as pd
import pytest
from rigs.grids.tiny_grids import fitted, tiny

from fairvolt.audit.auditor import Auditor
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import SELF_CONSUMPTION
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import Why
from fairvolt.simulation.simulate import simulate

ROOF, BATTERY = {"kind": "solar", "kva": 11.2}, {"kva": 11.2}
BLINK = [{"at_s": 1, "kind": "open", "switch": "S"}, {"at_s": 2, "kind": "close", "switch": "S"}]
JOBS = {"program": [SELF_CONSUMPTION] * 3}


def source(at_s, to, **more):
    return {"at_s": at_s, "kind": "source", "to": to, **more}


def order(at_s, kind, **fields):
    return {"at_s": at_s, "kind": "order", "order": kind, "zone": "z0", **fields}


def counts(summary, promise):
    return summary["promises"][promise]["counts"]


def broken(summary):
    return {name: promise["counts"] for name, promise in summary["promises"].items() if not promise["kept"]}


@pytest.fixture
def street(tmp_path):
    """Three homes in a row behind a switch, each of which hears only the next. They take 200 s to re-enter."""

    def run(device, events, control="corridor", duration_s=45, solar=0.0, columns=(), load_kw=0.0, **inverters):
        devices = [own | {"bus": bus} for bus, own in enumerate([device] * 3 if type(device) is dict else device, 1)]
        world = tiny([-1, 0, 1, 2], devices, links=[(0, 1), (1, 2)], duration_s=duration_s, load_kw=load_kw)
        world.buses.watched[0] = False
        world = fitted(replace(world, solar=solar), columns, reenter_s=2, reenter_ramp_s=200, **inverters)
        write_scenario(world, tables := tmp_path / f"tables{len(list(tmp_path.iterdir()))}")
        (tables / "switches.csv").write_text("switch,a,b,normally,r_ohm,x_ohm\nS,b0,b1,closed,,\n")
        return simulate(with_events(load_scenario(tables), events), tmp_path / control, control, jobs=1)

    return run


def test_an_inverter_that_is_reentering_answers_with_its_vars(street):
    events = [*BLINK, source(40, 0.935)]
    assert "late" in counts(street(ROOF, events, "none", 60, solar=0.1), "voltage")
    assert not broken(street(ROOF, events, duration_s=80, solar=0.1))


def test_a_battery_that_is_reentering_is_at_its_limit_at_its_cap(street):
    events = [*BLINK, source(20, 0.9)]
    summary = street(BATTERY, events, duration_s=60)
    assert not broken(summary) and set(summary["verdict_group_ticks"]) == {"short of capacity"}
    assert set(counts(street(BATTERY, events, "none"), "voltage")) == {"not at limit"}


def test_sun_that_control_takes_during_a_reentry_is_curtailed(street, tmp_path):
    found = [street(ROOF, [*BLINK, source(20, 1.09)], rule, solar=1.0) for rule in ("corridor", "none")]
    kwh = [pd.read_parquet(tmp_path / rule / "devices.parquet").p_kw.sum() / 36000 for rule in ("corridor", "none")]
    assert kwh[1] - kwh[0] > 0.01
    assert [each["curtailed_kwh"] for each in found] == pytest.approx([kwh[1] - kwh[0], 0], abs=1e-3)
    assert found[0]["tripped_kwh"] == pytest.approx(found[1]["tripped_kwh"], abs=1e-3)


@pytest.mark.parametrize(("down_s", "verdict"), [(100, "broken promise"), (3, "paused")])
def test_a_pause_excuses_only_once_a_controller_has_it(street, down_s, verdict):
    crash = {"at_s": 1, "kind": "crash", "devices": ["d2"], "down_s": down_s}
    summary = street(BATTERY, [crash, order(2, "pause", via="d2"), source(8, 0.94)], "none")
    assert set(summary["verdict_group_ticks"]) == {verdict}


@pytest.mark.parametrize(("why", "is_excused"), [(Why.IDLE, False), (Why.PAUSED, True)])
def test_a_resume_ends_the_excuse_of_those_that_only_their_host_has_told(street, tmp_path, why, is_excused):
    street(BATTERY, [{"at_s": 1, "kind": "silence"}, source(25, 0.94)], "none")
    record = Record(tmp_path / "none")
    by_hand = [order(2, "pause", id="crew", held_by=["d0"]), order(4, "resume", ends=["crew"], held_by=["d0"])]
    orders = [event for event in with_events(record.scenario, by_hand).events if event.kind == "order"]
    auditor = Auditor(region := record.regions()[0])
    for event in orders:
        auditor.add(event)
    for block in record.blocks(region):
        auditor.feed(replace(block, why=0 * block.why + why.value))
    assert ("paused" in auditor.findings().spells.verdicts) == is_excused


def test_a_device_that_has_opted_out_still_joins_its_neighbors(street):
    summary = street(BATTERY, [order(2, "opt_out", member="d1"), source(20, 0.92)], "none")
    assert set(summary["verdict_group_ticks"]) == {"broken promise"}
    assert len({verdict["group"] for verdict in summary["verdicts"]}) == 1
    assert summary["absent_device_s"] == 0


@pytest.mark.parametrize(("source_pu", "harm"), [(0.989, {"needless curtailment": 1}), (1.01, {})])
def test_standby_curves_may_spill_only_sun_that_a_bus_needs_spilled(street, tmp_path, source_pu, harm):
    street(ROOF | {"kva": 10}, [source(0, source_pu), {"at_s": 1, "kind": "crash", "down_s": 99}], "none", solar=1.0)
    record = Record(tmp_path / "none")
    auditor = Auditor(region := record.regions()[0])
    for block in record.blocks(region):
        auditor.feed(replace(block, curve=block.curve + 1, p_kw=0.898 * block.p_kw, q_kvar=block.q_kvar - 4.4))
    assert auditor.findings().promises["harm"].counts == harm


def test_a_job_that_control_has_drained_is_controls_doing(street):
    events = [source(5, 0.85), source(60, 0.96), {"at_s": 75, "kind": "load", "to": 8, "over_s": 2}]
    small, few_vars = BATTERY | {"kwh": 1, "soc": 0.25}, JOBS | {"kvar_inject": [0.5] * 3}
    found = [street(small, events, rule, 95, columns=few_vars, load_kw=1) for rule in ("corridor", "none")]
    assert found[0]["buses_out_at_end"] > 0 and found[1]["buses_out_at_end"] == 0
    assert "pushed out of band" in counts(found[0], "harm") and not counts(found[1], "harm")


def test_an_outage_that_empties_a_battery_either_way_leaves_nothing_bought(street, tmp_path):
    events = [source(2, 0.91), source(20, 1.0), BLINK[0] | {"at_s": 25}, BLINK[1] | {"at_s": 100}]
    events.append({"at_s": 25, "kind": "load", "to": 9})
    street(BATTERY | {"kwh": 1, "soc": 0.25}, events, duration_s=200, columns=JOBS, load_kw=1)
    accounts = pd.read_csv(tmp_path / "corridor" / "accounts.csv")
    assert accounts.battery_kwh.sum() > 0.03 and accounts.bought_kwh.sum() < 0.003


@pytest.mark.parametrize(
    "orders", [[order(25, "reserve", soc=0.2)], [order(2, "opt_out", member=f"d{row}") for row in range(3)]]
)
def test_controllers_that_obey_an_order_are_not_dead(street, orders):
    assert not broken(street(BATTERY, [source(5, 0.88), *orders]))
    crash = {"at_s": 27, "kind": "crash", "down_s": 99}
    summary = street(BATTERY, [source(5, 0.88), *orders, crash])
    assert "nobody running" in counts(summary, "voltage") and summary["absent_device_s"] == 3 * 18


@pytest.mark.parametrize("at_s", [5.0, 5.7])
def test_a_reserve_counts_until_the_tick_at_which_it_may_end(street, at_s):
    devices = [ROOF, BATTERY, BATTERY | {"soc": 0.8}]
    summary = street(devices, [source(1, 0.935), order(at_s, "reserve", soc=0.6, for_s=45)], duration_s=55)
    assert not broken(summary) and summary["promises"]["fairness"]["exercised"]


def test_silent_devices_that_obey_a_new_band_do_not_oscillate(street):
    events = [source(0, 0.98), {"at_s": 2, "kind": "silence"}, order(40, "band", band_pu=[0.97, 1.025])]
    summary = street(ROOF, events, duration_s=80, solar=1.0)
    assert summary["promises"]["fallback"]["exercised"] and not counts(summary, "fallback")


def test_a_job_that_makes_room_for_vars_does_not_push(street):
    events = [source(0, 0.9), {"at_s": 0, "kind": "program", "to": 1}, {"at_s": 10, "kind": "silence"}]
    summary = street({"kva": 10}, events)
    assert summary["kvarh"] > 0.05 and not counts(summary, "fallback")


def test_a_quick_restart_beside_a_job_is_excused_like_a_slow_one(street):
    events = [source(0, 0.935), {"at_s": 50, "kind": "crash", "devices": ["d2"], "down_s": 0.2}]
    summary = street(BATTERY, events, duration_s=75, columns=JOBS, load_kw=1, poll_s=1.0, dead_s=0.5, lag_s=2.0)
    fairness = summary["promises"]["fairness"]
    assert fairness["exercised"] and not any("d2" in breach["devices"] for breach in fairness["breaches"])
