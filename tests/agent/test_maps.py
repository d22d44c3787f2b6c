"""Register maps with odd models in them, and inverters with three phases."""

import time

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW
from rigs.boxes.inverter_bench import Quirks, eventually

from fairvolt.launch.pilot.register_map import RegisterMap
from fairvolt.launch.pilot.server import InverterServer


def put_before_the_charge(monkeypatch, model, body):
    add_model = RegisterMap._add_model

    def add(registers, number):
        registers.words += [model, len(body), *body] * (number == 713)
        add_model(registers, number)

    monkeypatch.setattr(RegisterMap, "_add_model", add)


@pytest.mark.parametrize(
    ("model", "body"),
    [
        (705, [0xFFFF] * 13),  # its counts are "not implemented"
        (705, [60_000] * 13),  # or garbage: so many curves of so many points
        (714, [0xFFFF] * 18),
        (714, [60_000] * 43),
        (160, [0xFFFF] * 33),  # not a whole number of rows
        (160, [0] * (8 + 20 * 12)),  # more rows than one request can read
    ],
)
def test_no_model_hides_or_delays_those_behind_it(box, monkeypatch, model, body):
    put_before_the_charge(monkeypatch, model, body)
    box = box(BATTERY_ROW, Quirks())
    until_s = time.monotonic() + 3
    eventually(lambda: box.driver.reading, 3)
    assert (box.driver.reading.soc, time.monotonic() < until_s) == (pytest.approx(0.6, abs=0.001), True)


def test_a_length_that_points_past_the_last_register_only_ends_the_map(box):
    def spoil(bench):
        registers = bench.servers[0].map
        registers.words[registers.points[122, "L"][0]] = 65_000

    box = box(SOLAR_ROW, Quirks(), prepare=spoil)
    eventually(lambda: box.driver.reading, 5)


@pytest.fixture
def volts(monkeypatch):
    """By point, in place of the bench's single phase."""
    shown, measure = {}, InverterServer._measure

    def measure_phases(server):
        measure(server)
        for point, value in [*shown.items()]:
            server.set(*point, value)

    monkeypatch.setattr(InverterServer, "_measure", measure_phases)
    return shown


@pytest.mark.parametrize(
    ("model", "names"),
    [(701, ("VL1", "VL2", "VL3")), (701, ("VL1L2", "VL2L3", "VL3L1")), (101, ("PhVphA", "PhVphB", "PhVphC"))],
)
def test_the_phase_that_is_furthest_from_nominal_is_read(volts, box, model, names):
    def show(*phases):
        volts.update({(model, name): value for name, value in zip(names, phases, strict=True)})

    def reads(v):
        eventually(lambda: box.driver.reading and box.driver.reading.v_pu == pytest.approx(v / 240), 5)

    show(241, 254, 236)
    box = box(SOLAR_ROW, Quirks(legacy=model == 101))
    reads(254)
    show(241, 246, 226)
    reads(226)
    show(241, 250.5, 230)  # hardly worse, so it stays with the low one
    reads(230)


def test_the_high_leg_of_a_delta_is_no_low_voltage(volts, box):
    volts.update({(701, "VL1"): 120, (701, "VL2"): 208, (701, "VL3"): 120})
    volts.update({(701, "VL1L2"): 240, (701, "VL2L3"): 243, (701, "VL3L1"): 239})
    box = box(SOLAR_ROW, Quirks())
    eventually(lambda: box.driver.reading)
    assert box.driver.reading.v_pu == pytest.approx(243 / 240)


def test_a_phase_that_shows_no_voltage_is_left_out_until_it_does(volts, box):
    volts.update({(101, "PhVphA"): 241, (101, "PhVphB"): 0, (101, "PhVphC"): 0.7})
    box = box(SOLAR_ROW, Quirks(legacy=True))
    eventually(lambda: box.driver.reading, 5)
    assert box.driver.reading.v_pu == pytest.approx(241 / 240)
    volts[101, "PhVphB"] = 254
    eventually(lambda: box.driver.reading.v_pu == pytest.approx(254 / 240), 5)
