"""Behind a gateway, an inverter can be swapped or updated while the connection stays up."""

import pytest
from driver_box import SOLAR_ROW, after, changed, driven
from inverter_bench import Quirks, eventually

SWAPS = pytest.mark.parametrize(("point", "is_handed_back"), [("Vr", True), ("SN", False)])


def swap_between_polls(box, point, when=lambda: True):
    """Returns a list that gets how many writes had been sent by then."""
    await_beat, sent = box.driver._pace.await_beat, []

    def swapping(*arguments):
        await_beat(*arguments)
        if not sent and when():
            box.server.set(1, point, "7.1 beta")
            sent.append(len(box.sent))

    box.driver._pace.await_beat = swapping
    return sent


@SWAPS
def test_it_stops_driving_at_the_next_poll(box, point, is_handed_back):
    box = driven(box, SOLAR_ROW, Quirks())
    sent = swap_between_polls(box, point)
    box.drive(-1, -1, lambda: box.state.now.to_restore is None)
    assert "is not the inverter or firmware that was probed" in box.driver.refusal
    assert (changed(box) == {}, len(box.sent) > sent[0]) == (is_handed_back, is_handed_back)


@SWAPS
def test_a_probe_ends_at_the_next_poll(box, point, is_handed_back):
    box = box(SOLAR_ROW, Quirks())
    box.as_found, sent = box.server.settings(), swap_between_polls(box, point, lambda: box.written("VarSet"))
    assert "firmware" in box.engage()
    eventually(lambda: box.state.now.to_restore is None)
    eventually(after(0.5))
    assert (changed(box) == {}, len(box.sent) > sent[0]) == (is_handed_back, is_handed_back)
