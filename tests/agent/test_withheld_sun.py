"""No roof loses more sun than its rating takes, and what that takes shows."""

import time

import numpy as np
import pytest
from drill_agents import settled
from rigs.boxes.driver_box import SOLAR_ROW, after, changed
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually
from rigs.boxes.standby_box import MODERN, change, engaged

from fairvolt.control.registry.records import BarredScales, DeviceRecord, Request
from fairvolt.units import SOLAR

NO_CAPS = [Quirks(fixed_caps=True), Quirks(hidden=("WMax", "VAMax"))]


def driven(box, quirks, **options):
    """Only caps need a probe."""
    if not quirks.fixed_caps:
        return engaged(box, quirks, replace_curve=False, **options)
    box = box(SOLAR_ROW, quirks, **options)
    box.assume_probed()
    return box


def in_sun(share):
    return lambda bench: setattr(bench, "sun", share)


@pytest.mark.parametrize("quirks", NO_CAPS, ids=["its caps are locked", "it has none"])
def test_a_roof_is_not_engaged_if_its_limit_would_stay_at_its_morning_output(box, quirks):
    box = box(SOLAR_ROW, quirks, prepare=in_sun(0.4), told={"kw": 3.5}, no_export_limit=False)
    box.as_found = box.server.settings()
    eventually(box.gives(2, 0))
    assert "no_export_limit" in box.engage()
    eventually(lambda: box.state.now.to_restore is None)
    assert changed(box) == {}


@pytest.mark.parametrize(
    ("quirks", "sun", "is_vouched"), [(NO_CAPS[0], 0.8, False), (NO_CAPS[0], 0.4, True), (MODERN, 0.4, False)]
)
def test_one_that_is_engaged_has_its_whole_rating_though_a_cloud_follows_the_probe(box, quirks, sun, is_vouched):
    box = box(SOLAR_ROW, quirks, prepare=in_sun(sun), told={"kw": 3.5}, no_export_limit=is_vouched)
    eventually(box.gives(5 * sun, 0))
    assert box.engage() == ""
    box.bench.sun = 0.3
    eventually(box.gives(1.5, 0))
    box.drive(0, 0, after(3))
    box.bench.sun = 0.9
    box.drive(0, 0, box.gives(3.49, 0))


@pytest.mark.parametrize(
    ("quirks", "is_vouched", "barred"), [(NO_CAPS[0], False, [0.5, 0.9]), (NO_CAPS[0], True, []), (MODERN, False, [])]
)
def test_cuts_are_barred_that_would_need_a_limit_above_what_it_gives(box, quirks, is_vouched, barred):
    box = driven(box, quirks, no_export_limit=is_vouched)
    box.bench.sun = 0.4
    box.drive(0, 0, after(3))
    assert [*filter(box.driver.barred_scales.includes, (0, 0.3, 0.4, 0.5, 0.9, 1))] == barred


def test_a_cut_that_was_not_barred_is_given_whole_though_a_cloud_comes_first(box):
    box = driven(box, NO_CAPS[0], no_export_limit=False)
    box.drive(0, 0, after(3))
    assert not box.driver.barred_scales.includes(0.7)
    box.driver.answer_wanted_s, box.bench.sun = time.monotonic(), 0.3
    box.drive(0, 0, after(5))
    box.drive(0, 0, after(3), scale=0.7)
    box.bench.sun = 0.9
    box.drive(0, 0, box.gives(3.49, 0), scale=0.7)


def test_a_cut_to_0_in_the_dark_opens_no_way_to_a_higher_limit(box):
    box = box(SOLAR_ROW, NO_CAPS[0], prepare=in_sun(0), no_export_limit=False)
    box.assume_probed()
    box.drive(0, 0, after(3), scale=0)
    assert box.driver.writing and box.driver.barred_scales.includes(0.5)


def test_a_barred_cut_is_refused_for_good_and_a_deeper_one_is_taken():
    street = settled(4, engage=True, loss=0)
    driver = street.serving[0].driver
    assert street.ask(0, "capacity", scale=0.8)["status"] == "acknowledged"
    driver.barred_scales = BarredScales(0.3, 1, "why")
    assert street.ask(0, "capacity", scale=0.75)["status"] == "acknowledged"
    answers = []
    for _ in range(2):
        street.send(street.serving[0], "capacity", {"id": "raise", "scale": 1.1}, answers.append)
        street.run(6)
        driver.barred_scales = BarredScales()  # a late repeat must not be taken once the sun is back
    assert ([answer["status"] for answer in answers], answers[0]["reason"]) == (["refused"] * 2, "why")
    assert street.serving[0].node.registry.record(0).scale == pytest.approx(0.6)


def test_a_roof_without_caps_whose_inverter_does_not_answer_is_cut_only_to_0():
    street = settled(4, engage=True, loss=0)
    box, answers = street.serving[0], []
    box.node._settings.controller["kind"], box.driver.poll = SOLAR, lambda: None
    street.run(2)
    for scale in 0.7, 0:
        street.send(box, "capacity", {"id": str(scale), "scale": scale}, answers.append)
        street.run(6)
    assert "does not answer" in answers[0]["reason"]
    assert [answer["status"] == "refused" for answer in answers] == [True, False]


@pytest.mark.parametrize("kva", [4.3, 6.8, 7.6, 11.4])
def test_to_set_the_listed_kva_leaves_no_cut(kva):
    record = DeviceRecord(0, 1, 0.5, True, 0.5).after(
        Request("back", 0, "capacity", kva=kva), float(np.float32(kva)), 2
    )
    assert record.scale >= 1


@pytest.mark.parametrize(
    ("quirks", "sun_kw"),
    [(MODERN, 5), (NO_CAPS[0], 4), (MAKES["FIMER"], 5), (MAKES["Fronius"], 5)],
    ids=["its sun shows as capped", "its sun shows", "caps hide it", "a limit hides it"],
)
def test_what_a_cut_withholds_is_counted_while_it_holds_the_roof(box, quirks, sun_kw):
    box = driven(box, quirks)
    box.drive(0, 0, after(2))
    assert box.driver.withheld_kw == 0
    change(box, 0.5)
    for spill_kw in 0, -1:
        box.drive(spill_kw, 0, after(4), scale=0.5)
        assert box.driver.withheld_kw == pytest.approx(sun_kw - 2.5, abs=0.03)
    box.drive(0, 0, after(2), scale=0.5)
    box.bench.sun = 0.3
    box.drive(0, 0, after(4), scale=0.5)
    assert box.driver.withheld_kw == 0


@pytest.mark.parametrize("is_vouched", [False, True])
def test_only_a_spill_that_is_written_counts_as_one(box, is_vouched):
    box = driven(box, MODERN, no_export_limit=is_vouched)
    box.drive(-1, -1, box.gives(3, -1) if is_vouched else lambda: "no_export_limit" in box.driver.problem)
    box.drive(-1, -1, lambda: box.driver.spilled_kw == pytest.approx(float(is_vouched), abs=0.05))
    box.drive(0, -1, lambda: box.driver.spilled_kw == 0)
