"""What an agent must never write, and the readings that it must never act on. The bench's inverters are 5.6 kVA."""

from itertools import pairwise
from types import SimpleNamespace

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, NO_RAMP, SOLAR_ROW, after, settings_of
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually

from fairvolt.agent import obedience
from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import Allowed

MOST_VAR = 0.44 * 5600
HYBRID = MAKES["Fronius GEN24"]._replace(any_message_timers=False)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(obedience, "_PATIENCE_S", 1)


def ratings_of(row, stated=(None,) * 6, **options):
    return Ratings(
        settings_of(row, ("127.0.0.1", 1), **options), SimpleNamespace(nameplate=Nameplate(*stated), make="")
    )


def test_no_capacity_takes_a_write_past_the_nameplate(box):
    box = box(BATTERY_ROW, Quirks())
    box.driver.allowed = Allowed(500, True)
    box.assume_probed()
    box.drive(2000, -1672, box.gives(5, -MOST_VAR / 1000), scale=500)
    assert (min(box.written("VarSet")), max(box.written("WSet"))) == pytest.approx((-MOST_VAR, 5000), abs=1)
    assert (box.server.writes_past_rating, box.driver.nameplate) == (0, (5.6, 5))
    assert "rated 2800 kVA here, but its nameplate says 5.6" in box.driver.problem


@pytest.mark.parametrize(
    ("stated", "bounds"),
    [((None,) * 6, (-2.464, -5)), ((5, 5, 3, 3, None, None), (-3, -4)), ((7.6, 7, 3, 1, 2, 7), (-1, -2))],
)
def test_each_part_of_a_nameplate_binds_and_without_one_the_commissioned_rating_does(stated, bounds):
    commands = ratings_of(BATTERY_ROW, stated).within({"vars": -900, "battery power": -900}, 500, 0.5)
    assert tuple(commands.values()) == pytest.approx(bounds)


def test_a_batterys_last_command_cannot_pass_its_floor():
    kw = ratings_of(BATTERY_ROW, revert_s=30).within({"battery power": 5}, 1, 0.201)["battery power"]
    assert 0 < kw * 30 / 3600 < 0.001 * 10


@pytest.mark.parametrize(("row", "point", "most"), [(SOLAR_ROW, "WMaxLimPct", 20), (BATTERY_ROW, "WSet", 1000)])
def test_the_first_commands_of_a_start_are_inside_a_cut(box, row, point, most):
    box = box(row, Quirks(), told=NO_RAMP)
    box.driver.allowed = Allowed(0.2, True)
    box.assume_probed()
    box.drive(4, -2, lambda: len(box.written(point)) > 2)
    assert 0.9 * most < min(box.written(point)) <= max(box.written(point)) <= most
    assert min(box.written("VarSet")) >= -0.2 * MOST_VAR


@pytest.mark.parametrize(("row", "point", "per_kw"), [(SOLAR_ROW, "WMaxLimPct", 20), (BATTERY_ROW, "WSet", 1000)])
def test_the_probe_keeps_to_a_cut_and_to_the_ramp(box, row, point, per_kw):
    box = box(row, Quirks(), told={"ramp_kw_s": 0.2})
    box.driver.allowed = Allowed(0.3, True)
    assert box.engage() == ""
    assert max(map(abs, box.written(point))) <= 0.3 * 5 * per_kw
    assert max(map(abs, box.written("VarSet"))) <= 0.3 * MOST_VAR
    first_enabled_s = min(at_s for at_s, name, _ in box.sent if name == "VarSet")
    for name, scale in (("VarSet", 1000), (point, per_kw)):
        kw = [value / scale for at_s, each, value in box.sent if each == name and at_s >= first_enabled_s]
        assert 0 < max(abs(b - a) for a, b in pairwise(kw)) <= 0.2 * box.settings.poll_s + 0.001


@pytest.mark.parametrize(
    ("allowed", "told", "cause"),
    [
        (Allowed(1, False), {}, "it is retired"),
        (Allowed(0.1, True), {}, "derated to 10% of its rating"),
        (Allowed(1, True), {"kva": 5600}, "its nameplate says 5.6"),
    ],
)
def test_the_probe_writes_nothing_to_a_device_that_it_may_not_move(box, allowed, told, cause):
    box = box(SOLAR_ROW, Quirks(), told=told)
    box.driver.allowed = allowed
    assert cause in box.engage()
    assert box.server.writes == 0


def test_a_box_whose_record_is_in_doubt_writes_nothing_not_even_to_hand_back(box):
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed()
    box.drive(0, -1, box.gives(4, -1))
    box.state.may_write = False
    box.drive(0, 1, after(0.3))
    writes = box.server.writes
    box.drive(0, 1, after(0.7))
    box.driver.release_wanted = True
    eventually(after(1))
    assert box.server.writes == writes


def test_a_retirement_ends_a_probe(box):
    box = box(SOLAR_ROW, Quirks())
    as_found = box.server.settings()
    box.driver.ask_for_probe()
    eventually(lambda: box.written("VarSet"))
    box.driver.allowed, commands = Allowed(1, False), len(box.written("VarSet"))
    eventually(lambda: not box.driver.probe_wanted)
    assert "derated or retired while it was probed" in box.driver.refusal
    assert len(box.written("VarSet")) <= commands + 2  # one under way, and the value that it found
    assert box.server.settings() == as_found


@pytest.mark.parametrize(
    ("row", "quirks", "cause", "most_writes"),
    [
        (SOLAR_ROW, Quirks(control_off=True), "Modbus exception 2", 1),
        (SOLAR_ROW, Quirks(no_function_16=True), "it lacks that function", 1),
        (BATTERY_ROW, MAKES["FranklinWH"], "exception 3 (a value that it does not take), at WSet", 9),
    ],
)
def test_a_modbus_exception_ends_the_probe_for_good(box, row, quirks, cause, most_writes):
    box = box(row, quirks)
    as_found = box.server.settings()
    assert cause in box.engage()
    eventually(after(1))
    assert box.server.writes <= most_writes
    assert (box.server.settings(), box.state.now.to_restore, box.driver.problem) == (as_found, None, "")


@pytest.mark.parametrize("quirks", [Quirks(), HYBRID])
def test_frames_of_zeros_are_no_readings_and_cost_no_engagement(box, quirks):
    box = box(BATTERY_ROW, quirks)
    box.assume_probed()
    box.drive(1, -1, box.gives(1, -1))
    lease, readings = box.driver.lease, set()

    def noting(until):
        return lambda: readings.add(box.driver.reading) or until()

    for _ in range(4):
        box.server.zero_frames = 1
        box.drive(1, -1, noting(after(0.4)))
    assert (box.driver.lease, box.driver.failures) == (lease, 0)
    box.server.zero_frames = 40
    box.drive(1, -1, noting(lambda: not box.server.zero_frames))
    box.drive(-1, 1, noting(box.gives(-1, 1)))
    assert all(abs(reading.v_pu - 1) < 0.01 and reading.soc > 0.5 for reading in readings)


@pytest.mark.parametrize("volts", [0, 200, 285, 6000])
def test_one_wild_voltage_is_no_reading_and_a_true_step_is(box, volts):
    box = box(SOLAR_ROW, Quirks())
    eventually(lambda: box.driver.reading)
    readings, done = set(), after(1.5)

    def once(model, name, value, store=box.server.set):
        store(model, name, volts if name == "LLV" else value)

    def wild(first, count, read=box.driver.registers._read):
        box.server.set = once if count > 100 and not wild.spent else box.server.map.set
        wild.spent |= count > 100
        return read(first, count)

    wild.spent, box.driver.registers._read = False, wild
    eventually(lambda: readings.add(box.driver.reading.v_pu) or done())
    assert wild.spent
    assert max(abs(pu - 1) for pu in readings) < 0.001
    box.bench.source_pu = 1.06
    eventually(lambda: box.driver.reading.v_pu > 1.05)


@pytest.mark.parametrize(
    ("volts", "stated_v", "cause"),
    [(208, None, "0.867 pu if `nominal_v` of 240 V is right"), (222, 208, "is set for 208 V")],
)
def test_a_208_volt_inverter_is_neither_believed_nor_engaged_on_a_nominal_240(box, volts, stated_v, cause):
    def rewire(bench):
        bench.servers[0].der.volts = volts
        if stated_v:
            bench.servers[0].set(702, "VNomRtg", stated_v)

    box = box(SOLAR_ROW, Quirks(), prepare=rewire)
    assert cause in box.engage()
    eventually(lambda: cause in box.driver.problem)
    assert (box.driver.reading, box.server.writes) == (None, 0)


def test_a_hybrid_in_sun_is_read_by_its_battery_alone(box):
    box = box(BATTERY_ROW, HYBRID)
    box.assume_probed()
    assert (box.server.get(111, "W"), box.driver.reading.p_kw) == (4000, 0)
    box.drive(-2, 0, lambda: box.driver.reading.p_kw == pytest.approx(-2, abs=0.01))


def test_a_hybrid_that_does_not_show_its_battery_apart_is_refused(box):
    box = box(BATTERY_ROW, HYBRID._replace(without=(160,)))
    assert "does not show its battery's power apart from its solar" in box.engage()
    assert (box.driver.reading.p_kw, box.server.writes) == (0, 0)


def test_a_hybrid_that_nothing_gives_away_is_let_go_when_the_sun_comes(box, impatient):
    box = box(BATTERY_ROW, HYBRID._replace(without=(160,)), prepare=lambda bench: bench.servers[0].blank(120, "DERTyp"))
    box.assume_probed()
    box.drive(-1, 0, lambda: not box.state.now.engaged)
    assert "battery power: it gives 4.00 kW for 3.00" in box.driver.refusal


def test_a_limit_that_reads_back_right_but_is_not_obeyed_is_reported(box, impatient):
    box = box(SOLAR_ROW, Quirks(hidden=("WAval",)))
    box.assume_probed()
    box.drive(-3, 0, box.gives(1, 0))
    box.server.quirks = box.server.quirks._replace(stuck_limit=True)
    box.server.own_limit_w = 1000  # it stays there even once the limit is disabled
    box.drive(0, 0, lambda: box.driver.problem)
    assert box.server.get(704, "WMaxLimPctEna") == 0
    assert "stays at an earlier limit of 1.00 kW, and gave 4.00 kW before" in box.driver.problem
    box.server.quirks, box.server.own_limit_w = box.server.quirks._replace(stuck_limit=False), None
    box.drive(0, 0, lambda: not box.driver.problem and box.gives(4, 0)())
    box.drive(-1, 0, box.gives(3, 0))
    box.server.quirks = box.server.quirks._replace(stuck_limit=True)
    box.drive(-3, 0, lambda: "curtailment: it gives 3.00 kW for 1.00" in box.driver.problem)


@pytest.mark.parametrize("sun_kw", [0.4, 2.5])
def test_a_cloud_under_a_limit_is_no_disobedience(sun_kw):
    judge = obedience.Obedience(settings_of(SOLAR_ROW, ("127.0.0.1", 1))).judge
    for second in range(100):
        limit_kw = 1 if 0 < second < 30 else float("inf")
        kw = 4 if second < 2 else min(limit_kw, sun_kw)
        assert judge(Reading(second, 1, kw, 0, 4, None), {"vars": 0, "curtailment": limit_kw}) is None
