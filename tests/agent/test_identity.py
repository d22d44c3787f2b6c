"""Behind a gateway, an inverter can be swapped or updated while the connection stays up."""

import pytest
from rigs.boxes.driver_box import SOLAR_ROW, after, changed, driven, stating
from rigs.boxes.inverter_bench import Quirks, eventually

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
    box.drive(-1, -1, lambda: box.state.now.to_restore is None or "was probed" in box.driver.problem)
    assert (box.state.now.to_restore is None) == is_handed_back
    box.drive(-1, -1, after(3))
    box.release()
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


def spoil_identity(box, spoil):
    """Between two polls. Returns how many writes had been sent by then."""
    await_beat, sent = box.driver._pace.await_beat, []

    def spoiling(*arguments):
        await_beat(*arguments)
        if not sent:
            spoil()
            sent.append(len(box.sent))

    box.driver._pace.await_beat = spoiling
    box.drive(-1, -1, lambda: sent)
    return sent[0]


@pytest.mark.parametrize("blank", [("SN",), ("Md", "SN"), ("Mn",), ("Vr",)])
def test_an_inverter_that_shows_only_part_of_its_identity_for_a_while_stays_engaged(box, blank):
    box = driven(box, SOLAR_ROW, Quirks(), prepare=stating(1, Vr="1.4", SN="A17"))
    shown = {"Mn": Quirks().make, "Md": "OpenDER", "Vr": "1.4", "SN": "A17"}
    sent = spoil_identity(box, lambda: [box.server.blank(1, name) for name in blank])
    box.drive(-1, -1, after(3))
    assert (box.state.now.engaged, len(box.sent)) == (True, sent)
    for name in blank:
        box.server.set(1, name, shown[name])
    box.drive(-1, 1, box.gives(3, 1))
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize(("version", "is_new"), [("0.0.0", False), ("1.4", True)])
def test_zeros_are_no_new_firmware_but_a_shorter_name_is(box, version, is_new):
    box = driven(box, SOLAR_ROW, Quirks(), prepare=stating(1, Vr="1.4 beta", SN="A17"))
    spoil_identity(box, lambda: box.server.set(1, "Vr", version))
    box.drive(-1, -1, after(5))
    assert box.state.now.engaged != is_new


def test_an_inverter_that_hides_its_serial_number_for_good_can_be_released(box):
    box = driven(box, SOLAR_ROW, Quirks())
    spoil_identity(box, lambda: box.server.blank(1, "SN"))
    box.release()
    assert changed(box) == {}


def test_a_serial_number_that_is_no_text_does_not_pass_for_the_last_one(box):
    box = driven(box, SOLAR_ROW, Quirks())
    words, (address, _) = box.server.map.words, box.server.map.points[1, "SN"]
    sent = spoil_identity(box, lambda: words.__setitem__(address, 0x37FF))
    box.drive(-1, -1, after(2))
    assert len(box.sent) == sent
    assert not box.driver.registers.models[1][0].error_info  # it would grow at each poll


def test_one_garbled_identity_does_not_end_a_probe(box):
    box = box(SOLAR_ROW, Quirks())
    read, garbled = box.driver.registers._read, []

    def garbling(address, count):
        if b"OpenDER" in (data := read(address, count)) and box.written("VarSet") and not garbled:
            garbled.append(data := data.replace(b"OpenDER", b"OpenDEX"))
        return data

    box.driver.registers._read = garbling
    assert (box.engage(), len(garbled)) == ("", 1)
