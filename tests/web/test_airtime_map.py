from dataclasses import replace

import numpy as np
import pytest
from rigs.processes.pages import find, pixels, seek, text

from fairvolt.record.read import Record
from fairvolt.scenario.earshot import with_channel
from fairvolt.simulation.simulate import simulate
from fairvolt.web.airtime import AirGauge
from fairvolt.web.report import write_report

OVERLOADED = 213, 94, 0


@pytest.fixture(scope="module")
def crowded(stormy, tmp_path_factory):
    folder = tmp_path_factory.mktemp("crowded")
    return folder, simulate(replace(with_channel(stormy, "wisun150"), duration_s=8), folder, jobs=1)


def test_the_report_and_the_dashboard_show_the_audits_worst_second(crowded):
    record, last_ticks = Record(crowded[0]), np.arange(9, 80, 10)
    region = record.scenario
    report, live = AirGauge(region), AirGauge(region)
    report.read_ahead(record, last_ticks)
    reported = [report.load(block, 0) for block in record.blocks(region, only_ticks=last_ticks)]
    watched = [live.load(block, row) for block in record.blocks(region) for row in range(9, len(block), 10)]
    assert np.allclose(reported, watched)
    assert np.max(reported) == pytest.approx(crowded[1]["air_load_worst_second"], abs=1e-5)


def test_only_a_run_on_a_channel_has_the_layer(visit, crowded, uncontrolled, stormy, tmp_path):
    page = visit(write_report(crowded[0], tmp_path / "crowded.html", jobs=1))
    page.click("#layers button:text-is('Airtime')")
    seek(page, 4)
    assert "most frames collide" in text(page, "#map-legend")
    assert pixels(page, "map", OVERLOADED)
    find(page, stormy.devices.name[0])
    assert "radios in range ask for" in text(page, "#device-facts")
    assert "Airtime" not in text(visit(write_report(uncontrolled, tmp_path / "plain.html", jobs=1)), "#layers")
