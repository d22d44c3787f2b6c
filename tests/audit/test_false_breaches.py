"""Right runs, which the audit must not blame, and figures that it must not overstate."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import EVERY_BUS, EVERY_DEVICE, audit, broken, doctored, feeder, judge, load, play, state, steps
from rigs.grids.tiny_grids import event

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.stream.stretch import cut
from fairvolt.cluster.grid_process.record import run_info
from fairvolt.record.starts import Restore, with_restore
from fairvolt.scenario.model import RadioSettings


@pytest.mark.parametrize("load_to", [1, -0.5])
def test_what_an_inverter_clips_is_not_curtailed(load_to):
    line = feeder(load(0, load_to), event(0, "source", buses=EVERY_BUS, to=1.02), duration_s=5)
    summary = audit(replace(line, devices=replace(line.devices, kw=np.array([8, 13.0, 8, 13]))))
    assert (summary["curtailed_kwh"], summary["least"]["curtailed_kwh"] < 0.003, summary["most_sun_lost"]) == (
        0,
        True,
        None,
    )


@pytest.mark.parametrize(("band_pu", "load_to"), [((1.005, 1.06), -0.5), ((0.93, 0.99), 2)])
def test_a_band_need_not_hold_one_pu(band_pu, load_to):
    line = replace(feeder(load(0, load_to), duration_s=14), band_pu=band_pu)
    summary = audit(replace(line, buses=replace(line.buses, watched=np.arange(6) > 2)))
    assert (state(summary, "voltage"), summary["out_of_band_bus_s"]) == ("not exercised", 0)


@pytest.mark.parametrize(("source_pu", "load_to"), [(1.052, 1.5), (0.948, -0.5)])
def test_a_source_holds_its_own_bus(source_pu, load_to):
    line = feeder(load(0, load_to), event(0, "source", buses=EVERY_BUS, to=source_pu), duration_s=14)
    summary = audit(line)
    assert [(each["verdict"], each["held_by"], each["buses"]) for each in summary["verdicts"]] == [
        ("held upstream", "source b0", ["b0"])
    ]
    assert (state(summary, "voltage"), summary["least"]["kvarh"]) == ("excused", 0)
    assert "reserve spent in vain" in broken(audit(line, ratio=steps((0, 1.3 * np.sign(1 - source_pu)))), "voltage")


def test_a_radio_that_fades_with_distance_is_not_the_reference():
    def run(far_loss):
        line = replace(feeder(duration_s=40), radio=RadioSettings(far_loss=far_loss))
        return broken(audit(line, ratio=steps((0, 0.5)), silent=steps((31, [1, 0, 0, 0]), (35, 0))), "fairness")

    assert (run(0), run(0.5)) == ({"too often silent"}, set())


@pytest.mark.parametrize("ratio", [-2, -1.5])
@pytest.mark.parametrize("sun", [0.3, 0.8])
def test_curtailment_answers_the_sun_that_its_controller_knew_of(ratio, sun):
    suns = [event(at_s, "solar", devices=EVERY_DEVICE, to=to) for at_s, to in ((0, 0.5), (33, sun))]
    line = feeder(*suns, duration_s=36, lag_s=0, ramp_kw_s=50, r_ohm=0.01)
    assert state(audit(line, ratio=steps((0, ratio))), "fairness") == "kept"


TINY_BATTERIES = feeder(duration_s=8, battery={"kwh": 0.3})


def test_the_last_estimate_of_a_dead_controller_is_not_judged():
    assert not broken(audit(TINY_BATTERIES, ratio=steps((0, 2)), down=steps((4, 1))), "durability")


def test_a_report_that_a_thawed_host_sends_late_is_not_judged():
    block = play(TINY_BATTERIES, ratio=steps((0, 2)), down=steps((3, 1), (6, 0)))
    assert not broken(judge(TINY_BATTERIES, doctored(block, "running", 5.8, 7, slice(None), True)), "durability")
    assert broken(judge(TINY_BATTERIES, doctored(block, "soc_estimate", 6.1, 6.2, 0, 0.5)), "durability")


def test_ticks_that_two_lives_of_the_grid_wrote_prove_nothing_and_break_nothing():
    line = feeder(duration_s=8)
    first, second = play(line, ratio=steps((0, 1))), play(line, ratio=steps((4, 1)))
    summary = judge(line, cut(first, 0, 45), cut(second, 40, 80))
    assert (state(summary, "safety"), set(summary["record"]["counts"])) == ("unproven", {"ticks repeated"})


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_restore_starts_every_controller_again_though_no_epoch_rises(is_restored):
    block = play(
        line := feeder(duration_s=80), ratio=steps((0, 0.3), (40, [0.3, 0, 0, 0.1]), (45, 0.3), (75, [0, 1, 1, 1]))
    )
    (auditor := Auditor(line)).note_grid_starts([400])
    auditor.note_restores([Restore(50, 400)] * is_restored)
    auditor.feed(block)
    assert (auditor.findings().promises["fairness"].breaches[0].t_s > 70) == is_restored


def test_equal_requests_are_matched_by_their_versions_whatever_their_clocks_say():
    def answer(name, t_s, tick, version, scale):
        asked = {"format": 1, "id": name, "device": "d0", "kind": "capacity", "scale": 0.5, "t_s": t_s}
        return asked | {
            "status": "acknowledged",
            "tick": tick,
            "version": version,
            "new_scale": scale,
            "enrolled": True,
        }

    commit = steps((1, (0, 1001, 0.5, True)), (3, (0, 1002, 0.25, True)))
    requests = [answer("early", 6.0, 15, 1001, 0.5), answer("later", 3.5, 35, 1002, 0.25)]
    assert state(audit(feeder(duration_s=8), requests, commit=commit), "durability") == "kept"


@pytest.mark.parametrize(("restored_grid", "rules"), [(0, set()), (1, {"acknowledged but not held"})])
def test_a_restore_excuses_no_loss_in_the_regions_of_another_grid_process(restored_grid, rules):
    cut = {"format": 1, "id": "a", "device": "d0", "kind": "capacity", "scale": 0.5, "t_s": 2, "status": "acknowledged"}
    cut |= {"tick": 20, "version": 1, "new_scale": 0.5, "enrolled": True}
    plan = {"grids": 2, "region_grids": [0, 1]}
    info = run_info(plan) | with_restore({}, restored_grid, Restore(10, 40))
    line = feeder(duration_s=5)
    assert broken(judge(line, play(line), requests=[cut], mode="run", **info), "durability") == rules
