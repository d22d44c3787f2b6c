"""The independent checker can fail: each rule catches a record or a history that was doctored to break it."""

import json
import re
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

from independent.churn import Churn
from independent.cluster import fairvolt
from independent.drills import NOON, SUN
from independent.fairness import judge_fairness, ratio_of_group
from independent.fallback import judge_fallback
from independent.groups import eras
from independent.history import History
from independent.judge import judge, judge_region
from independent.physics import judge_physics
from independent.ratio import Ratios
from independent.recording import Stretch, read_stretches, region_files, ticks_since
from independent.safety import judge_safety
from independent.scenarios import write_scenario
from independent.verdicts import SIX_PROMISES, Verdicts
from independent.world import World

CUT, RETIRED, CRASHED, SILENCED, PLAIN = "F01h0b", "F01h1s", "F01h10b", "F01h4s", "F01h11b"
EVENTS = [
    SUN,
    {"at_s": 5, "kind": "silence", "devices": [SILENCED]},
    {"at_s": 10, "kind": "capacity", "devices": [CUT], "scale": 0.5},
    {"at_s": 10, "kind": "retire", "devices": [RETIRED]},
    {"at_s": 14, "kind": "crash", "devices": [CRASHED, CUT], "down_s": 4, "disk": "lost"},
]


def simulated(folder, *options, events=EVENTS):
    write_scenario(folder / "scenario", "small", NOON | {"duration_s": 60, "inverters": {"takes_curve": False}}, events)
    fairvolt("simulate", folder / "scenario", "--out", folder / "record", "--jobs", 1, *options, check=False)
    return folder / "record"


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    return simulated(tmp_path_factory.mktemp("honest"))


def test_an_honest_record_keeps_and_exercises_every_promise(record):
    verdicts = judge(record)
    assert verdicts.breach_lines() == []
    assert {verdicts.state(promise) for promise in [*SIX_PROMISES, "epochs", "physics"]} == {"kept"}


def after_a_hole(s, row):
    columns = {name: values[row:].copy() for name, values in vars(s).items() if np.ndim(values) == 2}
    return Stretch(s.world, s.tick[row:], columns)


def test_commands_that_last_through_a_hole_are_followed_and_a_jump_after_it_is_caught(record):
    (whole,), verdicts = read_stretches(record, region_files(record)[0]), Verdicts()
    s, column = after_a_hole(whole, 300), whole.world.devices.index.get_loc(PLAIN)
    judge_physics(s, verdicts)
    judge_safety(s, verdicts)
    assert s.cmd_kw[0, column] and not verdicts.breaches
    s.epoch[1:, column] += 1
    s.cmd_kw[1, column] += 1.5 * s.step_kw[column]
    judge_safety(s, verdicts)
    assert ("safety", "ramp from the output after a restart") in verdicts.breaches


def fallback_after(record, doctor):
    """Its breaches once `doctor` has changed the silent device."""
    (s,), verdicts = read_stretches(record, region_files(record)[0]), Verdicts()
    doctor(s, s.world.devices.index.get_loc(SILENCED))
    judge_fallback(s, Ratios(s), verdicts)
    return {rule for _, rule in verdicts.breaches}


@pytest.mark.parametrize(("age_ticks", "rules"), [(1, {"never away from 1.0 pu"}), (2, set())])
def test_a_late_command_is_judged_by_the_silence_that_it_knew_of(record, age_ticks, rules):
    def doctor(s, column):
        row = np.argmax(s.silent_ticks[:, column] == 20)
        s.cmd_kvar[row - 1 : row + 1, column], s.command_age_ticks[row - 1 : row + 1, column] = 0.1, age_ticks

    assert fallback_after(record, doctor) == rules


def test_a_host_that_was_behind_heard_later_than_its_log_says(record):
    def doctor(s, column):
        row = np.argmax(s.silent_ticks[:, column] == 20)
        s.cmd_kvar[row - 1 : row + 3, column], s.command_age_ticks[row - 21 : row - 19, column] = 0.1, 4

    assert fallback_after(record, doctor) == set()


@pytest.mark.parametrize(
    ("v_pu", "to", "kept"),
    [(1.0, 0, True), (1.02, 0, False), (1.0, 0.2, False), (1.06, -0.6, True), (1.02, -0.6, False)],
)
def test_a_silent_device_may_make_the_move_that_a_promise_forces(record, v_pu, to, kept):
    def doctor(s, column):
        s.q_kvar[:, column] = 0.44 * s.kva[:, column] * np.where(s.tick < 550, -0.3, to)
        s.v_pu[545:, column], s.cmd_kvar[:, column] = v_pu, 0

    assert fallback_after(record, doctor) == (set() if kept else {"steady after 20 s"})


def test_to_hunt_between_two_forced_moves_is_not_forced(record):
    def doctor(s, column):
        absorbs = s.tick % 40 < 20
        s.q_kvar[:], s.p_kw[:] = s.q_kvar[-1], s.p_kw[-1]
        s.q_kvar[:, column], s.cmd_kvar[:, column] = -0.3 * s.kva[:, column] * absorbs, 0
        s.v_pu[:, column] = np.where(np.roll(absorbs, -1), 1.06, 1.0)

    assert fallback_after(record, doctor) == {"steady after 20 s"}


@pytest.mark.parametrize(("bias_pu", "rules"), [(0.02, set()), (0.0001, {"steady after 20 s"})])
def test_the_end_of_a_false_reading_is_no_swing(record, bias_pu, rules):
    def doctor(s, column):
        s.faulty_sensor[:550, column], s.v_pu[:, column], s.cmd_kvar[:, column] = True, 1.02, 0
        s.read_pu[:, column] = 1.02 + bias_pu * (s.tick < 550)
        s.q_kvar[:, column] = -0.44 * s.kva[:, column] * np.where(s.tick < 555, 0.6, 0.3)

    assert fallback_after(record, doctor) == rules


def test_the_end_of_a_false_reading_excuses_no_longer_than_anything_else(record):
    def doctor(s, column):
        s.faulty_sensor[:450, column], s.v_pu[:, column], s.cmd_kvar[:, column] = True, 1.02, 0
        s.read_pu[:, column] = 1.02 + 0.02 * (s.tick < 450)
        s.q_kvar[:, column] = -0.44 * s.kva[:, column] * np.where(s.tick < 555, 0.6, 0.3)

    assert fallback_after(record, doctor) == {"steady after 20 s"}


@pytest.mark.parametrize(
    ("restarts", "moves_at", "rules"), [(1, 470, set()), (1, 570, {"steady after 20 s"}), (0, 570, set())]
)
def test_a_restart_is_an_excuse_and_a_frame_begins_a_new_silence(record, restarts, moves_at, rules):
    def doctor(s, column):
        s.silent_ticks[448:, column], s.v_pu[:, column], s.cmd_kvar[:, column] = s.tick[:-448], 1.02, 0
        s.epoch[450:, column] += restarts
        s.q_kvar[:, column] = -0.44 * s.kva[:, column] * np.where(s.tick < moves_at, 0.6, 0.3)

    assert fallback_after(record, doctor) == rules


def test_a_new_rating_is_no_swing(record):
    def doctor(s, column):
        s.uncontrolled_pu = s.uncontrolled_pu  # as for a battery, whose rating moves no voltage
        s.q_kvar[:, column], s.scale[550:, column] = -0.5, 0.5

    assert fallback_after(record, doctor) == set()


@pytest.mark.parametrize(("asked_s", "state"), [(54, "kept"), (30, "BROKEN")])
def test_nor_is_the_ramp_into_one_for_as_long_as_an_excuse_lasts(record, asked_s, state):
    def doctor(s, history):
        column = s.world.devices.index.get_loc(SILENCED)
        s.q_kvar[:, column] = -0.44 * s.kva[:, column] * np.where(s.tick < 550, 0.6, 0.3)
        history.calls[SILENCED] = [history.calls[CUT][0] | {"sent_s": asked_s, "code": 503, "answer": {}}]

    assert verdicts_after(doctor, record).state("fallback") == state


def put(column, name, rows, value):
    def doctor(s, history):
        values, index = getattr(s, column), s.world.devices.index.get_loc(name)
        values[rows, index] = value(values[rows, index]) if callable(value) else value

    return doctor


def answer_early(s, history):
    history.calls[RETIRED][0]["answer"]["tick"] = 101


def apply_again_when_asked_again(s, history):
    history.calls[CUT].append(history.calls[CUT][0] | {"sent_s": 29.9, "answered_s": 30.5, "answer": {}})
    put("scale", CUT, slice(300, None), 0.25)(s, history)


def accept_another_request_with_the_id(s, history):
    first = history.calls[CUT][0]
    history.calls[CUT].append(first | {"request": first["request"] | {"scale": 0.9}, "sent_s": 30})


def apply_what_was_refused(s, history):
    history.calls[CUT][0] |= {"code": 409, "answer": {}}


def reuse_a_version(s, history):
    first = history.calls[CUT][0]
    history.calls[CUT].append(first | {"answer": first["answer"] | {"new_scale": 0.7}})


def let_go(rows):
    def doctor(s, history):
        s.q_kvar[rows] = 0

    return doctor


def stop_a_zone(s, history):
    s.running[200:, (s.world.devices.zone == "F01").to_numpy()] = False
    let_go(slice(200, None))(s, history)


def overwhelm_and_idle(s, history):
    s.world.settings["source_pu"] = 1.2


def ring(kvar):
    return kvar * (1 + 0.5 * np.sin(np.arange(len(kvar))))


def never_answer_and_go_astray(s, history):
    request = {"id": "lost", "device": PLAIN, "kind": "capacity", "scale": 0.9}
    history.calls[PLAIN] = [{"request": request, "code": 0, "answer": {}, "sent_s": 30, "answered_s": np.inf}]
    put("q_kvar", PLAIN, LATE, 0)(s, history)


def restart_and(change):
    def doctor(s, history):
        put("epoch", PLAIN, slice(550, None), 2)(s, history)
        change(s, history)

    return doctor


def ring_while_the_load_drifts(s, history):
    s.world.events.append({"at_s": 0, "kind": "load", "to": 0.26, "over_s": 60})
    put("q_kvar", SILENCED, LATE, lambda kvar: ring(kvar - 0.5))(s, history)


def push_the_wrong_way(s, history):
    s.cmd_kvar[20:25] = s.q_kvar[20:25] = 0.44 * s.kva[20:25]
    s.p_kw[20:25] = s.kw[20:25]


def spill_the_sun(s, history):
    s.world.settings["source_pu"] = 0.99
    s.p_kw[200:] *= np.where(s.solar, 0.9, 1)


LATE = slice(550, None)
DOCTORED = [
    ("safety", "command inside the rating", put("cmd_kvar", PLAIN, 400, -50)),
    ("safety", "command inside the rating", put("cmd_kw", PLAIN, 400, np.nan)),
    ("safety", "ramp", put("cmd_kw", PLAIN, 20, 0.3)),
    ("safety", "ramp from the output after a restart", put("cmd_kvar", CRASHED, slice(182, 190), -1.0)),
    ("safety", "an expired command ramps to neutral", put("cmd_kvar", CRASHED, slice(140, 175), -0.5)),
    ("safety", "charge inside its range", put("soc", PLAIN, 400, 0.19999)),
    ("safety", "acknowledged only inside the new rating", answer_early),
    ("safety", "stays inside an acknowledged rating", put("q_kvar", RETIRED, 400, -0.5)),
    ("safety", "output inside the largest rating so far", put("p_kw", PLAIN, 400, -50)),
    ("voltage", "back in band within 10 s, where capacity suffices", let_go(slice(200, 301))),
    ("voltage", "back in band within 10 s, where capacity suffices", let_go(np.r_[200:260, 279:310])),
    ("voltage", "back in band within 10 s, where capacity suffices", let_go(np.r_[400:460, 500:560])),
    ("voltage", "somebody in the zone of a late bus is running", stop_a_zone),
    ("voltage", "short of capacity, with every device at its limit", overwhelm_and_idle),
    ("fairness", "fair 30 s after a shock", put("q_kvar", PLAIN, 580, lambda kvar: kvar * 0.85)),
    ("fairness", "fair 30 s after a shock", put("p_kw", PLAIN, 580, lambda kw: kw * 0.85)),
    ("fairness", "fair 30 s after a shock", put("p_kw", "F01h5s", 580, lambda kw: kw * 0.9)),
    ("fairness", "fair 30 s after a shock", never_answer_and_go_astray),
    ("fairness", "fair 30 s after a shock", restart_and(put("q_kvar", PLAIN, slice(568, 575), 0))),
    ("fairness", "fair 30 s after a shock", restart_and(put("q_kvar", "F01h5s", 580, 0))),
    ("harm", "no bus is put out of band", push_the_wrong_way),
    ("harm", "no sun is spilled in vain", spill_the_sun),
    ("fallback", "steady after 20 s", ring_while_the_load_drifts),
    ("operation", "a host that is up drives its devices", put("command_age_ticks", PLAIN, LATE, 100)),
    ("operation", "no storm of messages", put("messages", PLAIN, slice(400, 410), 4000)),
    ("durability", "acknowledged changes hold", put("scale", CUT, LATE, 1)),
    ("durability", "acknowledged changes hold", put("enrolled", RETIRED, 400, True)),
    ("durability", "acknowledged changes hold", apply_what_was_refused),
    ("durability", "not driven unless enrolled", put("cmd_kvar", RETIRED, 400, -0.1)),
    ("durability", "charge estimate within 0.1%", put("soc_estimate", CRASHED, 300, lambda soc: soc + 0.0011)),
    ("fallback", "never away from 1.0 pu", put("cmd_kvar", SILENCED, LATE, 0.1)),
    ("fallback", "steady after 20 s", put("q_kvar", SILENCED, LATE, lambda kvar: ring(kvar - 0.5))),
    ("idempotence", "an id takes effect once", apply_again_when_asked_again),
    ("idempotence", "an id serves one request", accept_another_request_with_the_id),
    ("epochs", "higher after a restart", put("epoch", CRASHED, slice(100, None), 1)),
    ("epochs", "never lower than before", put("epoch", CRASHED, 400, 1)),
    ("epochs", "a version has one content", reuse_a_version),
    ("physics", "voltage follows the wires", put("v_pu", PLAIN, 400, lambda pu: pu - 1e-4)),
    ("physics", "output follows the command", put("q_kvar", PLAIN, 400, lambda kvar: kvar + 0.01)),
    ("physics", "charge follows the output", put("soc", PLAIN, LATE, lambda soc: soc + 1e-5)),
    ("physics", "the dead command nothing", put("command_age_ticks", CRASHED, 160, 1)),
    ("physics", "the silenced hear nothing", put("silent_ticks", SILENCED, 200, 0)),
    ("physics", "no change unasked", put("scale", PLAIN, LATE, 1.1)),
]


def verdicts_after(doctor, record):
    (files,), verdicts = region_files(record), Verdicts()
    stretches, history = read_stretches(record, files), deepcopy(History.read(record, World.read(record)))
    doctor(stretches[0], history)
    judge_region(stretches, history, verdicts)
    return verdicts


@pytest.mark.parametrize(("promise", "rule", "doctor"), DOCTORED, ids=[rule for _, rule, _ in DOCTORED])
def test_a_doctored_record_is_caught(record, promise, rule, doctor):
    assert (promise, rule) in verdicts_after(doctor, record).breaches


@pytest.mark.parametrize("rows", [slice(200, 300), np.r_[200:260, 280:340]], ids=["10 s", "2 s apart"])
def test_a_spell_that_just_meets_the_deadline_is_no_breach(record, rows):
    assert "voltage" not in {promise for promise, _ in verdicts_after(let_go(rows), record).breaches}


@pytest.mark.parametrize(
    ("control", "broken"),
    [
        ("none", ("voltage", "back in band within 10 s, where capacity suffices")),
        ("average", ("durability", "no total stays wrong")),
    ],
)
def test_a_weaker_rule_is_caught(tmp_path, control, broken):
    assert broken in judge(simulated(tmp_path, "--control", control)).breaches


@pytest.mark.parametrize("control", ["ieee1547", "local"])
def test_fairness_is_asked_of_a_rule_with_a_radio_however_mute_and_of_no_other(tmp_path, control):
    record = simulated(tmp_path, "--control", control)
    assert judge(record).state("fairness") == "not exercised"
    run = json.loads((record / "run.json").read_text())
    (record / "run.json").write_text(json.dumps(run | {"control": "corridor"}))
    assert ("fairness", "under 0.1% excused as silent") in judge(record).breaches


def judged(folder, settings, buses, devices, control):
    """Forty seconds on 240 V wires under a source named `pole`."""
    (folder / "scenario.toml").write_text(f"duration_s = 40\n{settings}")
    head = ["bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar", "pole,,,0.24,0,0,0,0,0,0"]
    (folder / "buses.csv").write_text("\n".join(head + buses))
    (folder / "devices.csv").write_text("\n".join(["device,bus,kind,kva,kw,ramp_kw_s", *devices]))
    fairvolt("simulate", folder, "--out", folder / "record", "--control", control, check=False)
    return judge(folder / "record")


HOME, ROOF = ["home,pole,F,0.24,0.01,0.01,9,0,0,0"], ["roof,home,solar,8,5,9"]
TINY_BIAS = 'event = [{at_s = 0, kind = "sensor", fault = "bias", pu = 0.0001}]'


def test_a_roof_may_give_more_than_its_kw_in_a_brighter_sun(tmp_path):
    assert judged(tmp_path, "solar = 1.2", HOME, ROOF, "none").breach_lines() == []


def test_a_source_out_of_band_holds_its_own_bus(tmp_path):
    verdicts = judged(tmp_path, "source_pu = 1.052", ["home,pole,F,0.24,0.1,0.1,9,0,20,0"], ROOF, "none")
    assert (verdicts.breach_lines(), list(verdicts.excused)) == ([], ["held upstream"])


@pytest.mark.parametrize("settings", ["", TINY_BIAS], ids=["no radio", "a faulty sensor"])
def test_an_idle_device_whose_own_bus_is_in_band_is_capacity_all_the_same(tmp_path, settings):
    buses = ["tee,pole,F,0.24,0.1,0.1,9,0,0,0", "mill,tee,F,0.24,0.1,0.1,19,0,16,0"]
    verdicts = judged(tmp_path, settings, buses, ["shed,tee,solar,30,0.1,9"], "none")
    assert ("voltage", "back in band within 10 s, where capacity suffices") in verdicts.breaches


def thrown_across(folder):
    """The home is low until 9 s, whatever its roof does, and then high."""
    settings = 'event = [{at_s = 9, kind = "load", to = 0}, {at_s = 9, kind = "source", to = 1.048}]'
    buses = ["home,pole,F,0.24,0.25,0.25,9,0,20,0", "barn,pole,F,0.24,0.01,0.01,0,9,0,0"]
    verdicts = judged(folder, settings, buses, ["roof,home,solar,8,0.1,0.5"], "corridor")
    assert (verdicts.breach_lines(), list(verdicts.excused)) == ([], ["thrown across the band"])
    return folder / "record"


def stop_short(s, history):
    s.cmd_kvar[60:90] = s.q_kvar[60:90] = s.q_kvar[60]


def idle_until_the_last_moment(s, history):
    s.cmd_kvar[:90] = s.q_kvar[:90] = s.step_kw * np.maximum(np.arange(90) - 85, 0)[:, None]


def shock_only_another_bus(s, history):
    s.unprovoked_pu = s.unprovoked_pu.copy()
    s.unprovoked_pu[:, s.world.buses.index.get_loc("home")] = 1


@pytest.mark.parametrize("doctor", [stop_short, idle_until_the_last_moment, shock_only_another_bus])
def test_a_shock_across_the_band_gives_a_new_deadline_only_to_a_group_that_did_all_it_could(tmp_path, doctor):
    assert verdicts_after(doctor, thrown_across(tmp_path)).state("voltage") == "BROKEN"


def test_a_group_that_is_unfair_under_churn_is_caught(record):
    def doctor(s, history):
        s.world.settings["radio"]["churn_per_min"] = 0.01
        put("q_kvar", PLAIN, slice(550, 560), 0)(s, history)

    assert verdicts_after(doctor, record).state("fairness") == "BROKEN"


def test_those_that_churn_leaves_alone_are_those_that_hear_nothing(tmp_path):
    heavy = [{"at_s": 10, "kind": "radio", "churn_per_min": 1.6}]
    record = simulated(tmp_path, "--seed", 5, events=[SUN, *heavy])
    (s,) = read_stretches(record, region_files(record)[0])
    ends = [s.world.devices.index.get_indexer(s.world.links[end]) for end in "ab"]
    churn, count = Churn(s.world, *ends), len(s.world.devices)
    linked = np.array([np.bincount(np.r_[*ends], np.tile(~churn.down(tick), 2), count) > 0 for tick in s.tick])
    cut_off = ticks_since(linked) > 30
    assert cut_off.mean() > 0.05 and (s.silent_ticks[cut_off] >= 20).all()
    assert (s.silent_ticks[ticks_since(~linked) > 30] >= 20).mean() < 0.1
    for era in eras(s):
        assert (np.bincount(era.label)[era.label][~linked[era.start : era.end].all(axis=0)] == 1).all()


def test_a_faulty_sensor_that_reads_in_band_excuses_no_spill(record):
    def doctor(s, history):
        s.world.events.append({"at_s": 0, "kind": "sensor", "fault": "bias", "pu": 0.0001})
        s.read_pu[:] = 1.01
        spill_the_sun(s, history)

    assert ("harm", "no sun is spilled in vain") in verdicts_after(doctor, record).breaches


@pytest.mark.parametrize(("solar_kw", "load_kw"), [(30, 20), (18, 14)], ids=["beyond any dispatch", "within reach"])
def test_a_conflict_that_nobody_works_on_is_no_excuse(tmp_path, solar_kw, load_kw):
    buses = ["sunny,pole,F,0.24,0.25,0.1,9,0,0,0", f"mill,pole,F,0.24,0.25,0.1,0,9,{load_kw},0"]
    devices = [f"roof,sunny,solar,{solar_kw},{solar_kw},9", "shed,mill,solar,16,0.1,9"]
    verdicts = judged(tmp_path, "", buses, devices, "none")
    assert ("voltage", "in conflict, as near the band as any dispatch") in verdicts.breaches


def test_a_hopeless_bus_excuses_no_other(tmp_path):
    """Nothing can lift the mill, which is the worst by far. The roof could be brought in, and is not."""
    buses = [
        "tee,pole,F,0.24,0.001,0.001,1,0,0,0",
        "sunny,tee,F,0.24,0.25,0.1,9,0,0,0",
        "mill,tee,F,0.24,0.25,0.1,0,9,25,0",
    ]
    verdicts = judged(tmp_path, "", buses, ["roof,sunny,solar,15,14,9"], "none")
    assert ("voltage", "a hopeless bus excuses no other") in verdicts.breaches


def test_the_silent_do_not_outvote_the_rest_on_their_groups_ratio():
    points, astray = np.array([[0.0, 0.1, 0.5]] * 3), np.array([[1, 1, 0], [0, 0, 0], [1, 1, 1]], bool)
    assert ratio_of_group(points, astray).tolist() == [0.5, 0.1, 0.1]


@pytest.mark.parametrize(("apart_until", "breaches"), [(570, set()), (600, {("fairness", "fair 30 s after a shock")})])
def test_a_group_that_was_silent_as_a_whole_has_its_time_to_ramp_back(record, apart_until, breaches):
    (s,), verdicts = read_stretches(record, region_files(record)[0]), Verdicts()
    column = s.world.devices.index.get_loc(PLAIN)
    s.silent_ticks[530:550], s.q_kvar[555:apart_until, column] = 20, 0
    judge_fairness(s, Ratios(s), eras(s), History.read(record, s.world), verdicts)
    assert set(verdicts.breaches) == breaches


def test_late_commands_leave_the_deadlines_unproven(record):
    def delay(s, history):
        s.command_age_ticks[300:330] = 3

    assert verdicts_after(delay, record).state("voltage") == "UNPROVEN"


def test_the_checker_imports_nothing_from_the_package_but_model_inverters():
    found = {
        (module.name, name)
        for module in Path(__file__).parent.rglob("*.py")
        for name in re.findall(r"^\s*(?:from|import) (fairvolt\b\S*)", module.read_text(), re.MULTILINE)
    }
    inverters = [*(f"launch.pilot.{name}" for name in ("der", "quirks", "server")), "scenario.load"]
    users_programs = {("wild.py", "fairvolt.control.rule"), ("study.py", "fairvolt")}  # it runs them, as a user would
    assert found == {("plant.py", f"fairvolt.{name}") for name in inverters} | users_programs
