"""What the stored samples of every release are held to."""

import json

import pytest

import fairvolt
from fairvolt.cli import main
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather


def assert_behaves_as_then(scenario, then):
    """After 40 s without control."""
    network, weather = build_network(scenario), Weather(scenario)
    for tick in range(400):
        sun, load, source_pu = weather.at(tick)
        v_pu = network.voltages(scenario.devices.sun_kw(sun), 0 * sun, load, source_pu)
        network.advance()
    assert v_pu == pytest.approx(then["v_pu"], abs=5e-5)
    assert (network.steppers.tolist(), scenario.links.tolist()) == (then["switches"], then["links"])


def audited_again(record):
    """Its `Run`, once it has been checked and reported with the figures that it had."""
    then = json.loads((record / "summary.json").read_bytes())
    assert main(["check", str(record), "--jobs", "1"]) == 0
    assert main(["report", str(record), "--jobs", "1"]) == 0
    run = fairvolt.Run(record)
    for figure in ("recovery_s", "out_of_band_bus_s", "kvarh", "messages_peak_per_s", "restarts"):
        assert run.summary[figure] == pytest.approx(then[figure])
    return run
