"""A box beside a SunSpec meter on a line or transformer."""

import pytest
from rigs.boxes.driver_box import SOLAR_ROW
from rigs.boxes.inverter_bench import Quirks, eventually

from fairvolt.agent.terminal import Terminal
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.launch.pilot.server import InverterServer
from fairvolt.units import SENSOR

TOLD = {"kind": SENSOR, "kva": 0, "kw": 0, "metered_kva": 25}


def beside_meter(box, monkeypatch, model, **points):
    monkeypatch.setattr(InverterServer, "_models", lambda _: [1, model])

    def prepare(bench):
        for name, value in points.items():
            bench.servers[0].set(model, name, value)

    return box(SOLAR_ROW, Quirks(without=(704,)), prepare=prepare, told=TOLD)


@pytest.mark.parametrize("model", [201, 213])
def test_its_controller_is_shown_the_flow_toward_the_source(box, monkeypatch, model):
    box = beside_meter(box, monkeypatch, model, PhV=246, W=-24_000, VAR=9_000)
    eventually(lambda: box.driver.reading)
    record = DeviceRecord(0, 0, 1.0, True, 0.0)
    measured = Terminal(box.settings.controller).measure(1, box.driver.reading, False, record, 0)
    assert measured[["v_pu", "p_kw", "q_kvar"]].item() == pytest.approx((1.025, 24, -9))


def test_one_that_shows_no_vars_gives_no_reading_and_says_why(box, monkeypatch):
    box = beside_meter(box, monkeypatch, 201, PhV=246, W=-24_000)
    eventually(lambda: "does not show its vars" in box.driver.problem)
    assert box.driver.reading is None
