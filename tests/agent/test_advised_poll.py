"""The `poll_s` that `agent --check` advises has room for every request of a poll."""

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after
from rigs.boxes.inverter_bench import MAKES, Quirks

from fairvolt.agent import check
from fairvolt.agent.controls import VALUES_RENEW, needs_edge
from fairvolt.launch.pilot.server import InverterServer


@pytest.mark.parametrize("row", [SOLAR_ROW, BATTERY_ROW], ids=["solar", "battery"])
@pytest.mark.parametrize("make", ["700 series", "Fronius GEN24", "FIMER"])
def test_no_poll_takes_more_requests_than_it_counts_on(box, monkeypatch, make, row):
    quirks, counts, serve = MAKES.get(make, Quirks())._replace(zeros_every_s=0), [0], InverterServer._serve

    async def counting(*arguments):
        counts[-1] += 1
        return await serve(*arguments)

    def next_poll(*arguments):
        counts.append(0)
        await_beat(*arguments)

    monkeypatch.setattr(InverterServer, "_serve", counting)
    box = box(row, quirks)
    box.assume_probed(VALUES_RENEW, *[needs_edge("curtailment")] * quirks.limit_on_edge)
    await_beat, box.driver._pace.await_beat = box.driver._pace.await_beat, next_poll
    for kw in -1, 0:
        box.drive(kw, -1, after(2))
    assert box.driver.writing
    assert max(counts[1:]) <= check._REQUESTS_A_POLL  # the first has the discovery
