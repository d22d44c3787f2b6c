"""A box that may leave a standby curve and caps in its inverter."""

from rigs.boxes.driver_box import SOLAR_ROW
from rigs.boxes.inverter_bench import Quirks

from fairvolt.agent.set_points import Allowed

MODERN, LEGACY, OVERRIDING = Quirks(), Quirks(legacy=True), Quirks(curve_overrides=True)
ALL_KVAR = 0.44 * 5.6


def engaged(box, quirks, row=SOLAR_ROW, replace_curve=True, **options):
    box = box(row, quirks, **options)
    box.as_found, box.driver.standby.may_replace_curve = box.server.settings(), replace_curve
    assert box.engage() == ""
    box.bench.source_pu, box.bench.pu_per_kvar = 1.045, 0
    return box


def change(box, scale, enrolled=True):
    """Until it could be acknowledged."""
    driver = box.driver
    driver.allowed = Allowed(scale, enrolled)
    box.drive(0, 0, lambda: not driver.standby.delay(driver.allowed, True), scale=scale)


def pause(box, scale=1):
    driver = box.driver
    driver.allowed = Allowed(scale, True, idle=True)
    box.drive(0, 0, lambda: not driver.standby.delay(driver.allowed, True), scale=scale)
