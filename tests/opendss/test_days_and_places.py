"""Which shape a day follows, readings that a logger missed, and coordinates in degrees."""

import numpy as np
import pytest
from known_faults import assert_mended, still_broken

from fairvolt.errors import InputError
from fairvolt.opendss.importer import FleetOrder, import_feeder


def shaped(values, uses="yearly=ami", more=""):
    return f"""
        new loadshape.ami npts={len(values)} interval=1 mult=(file=ami.csv) {more}
        new loadshape.usual npts=2 interval=12 mult=[0.9 0.9]
        new load.shop bus1=end kv=12.47 kw=100 {uses}
        new load.home bus1=mid kv=12.47 kw=10
    """


@pytest.fixture
def noon_kw(master):
    def read(values, day, **how):
        path = master(shaped(values, **how))
        path.with_name("ami.csv").write_text("\n".join(map(str, values)))
        imported = import_feeder(path, FleetOrder(solar=1), day_of_year=day)
        (profile,) = imported.day_profiles
        assert np.isfinite(profile.value).all()
        return 100 * np.interp(12 * 3600, profile.clock_s, profile.value), " ".join(imported.warnings)

    return read


@pytest.mark.parametrize(
    ("uses", "day", "kw", "warns"),
    [
        ("daily=usual yearly=ami", 2, 30, False),
        ("yearly=ami daily=usual", 2, 30, False),
        ("daily=usual yearly=ami", None, 90, False),
        ("daily=usual", 2, 90, True),
    ],
)
def test_a_day_that_is_asked_for_is_of_the_yearly_shape(noon_kw, uses, day, kw, warns):
    found_kw, warnings = noon_kw([0.6] * 24 + [0.3] * 24, day, uses=uses)
    assert found_kw == pytest.approx(kw) and ("--day" in warnings) == warns


@pytest.mark.parametrize("mark", ["nan", "inf", -9999, -999.9, 99999])
@pytest.mark.parametrize("day", [1, 2])
def test_a_missing_reading_is_bridged_and_named_on_its_day(noon_kw, mark, day):
    values = [round(0.2 + hour / 100, 2) for hour in range(1, 72)]
    values[35] = mark
    found_kw, warnings = noon_kw(values, day)
    assert found_kw == pytest.approx(8 + 24 * day, abs=0.01)
    assert ("shape ami has no reading at 1 of the day's points, from 12 to 12 h" in warnings) == (day == 2)


def test_a_mark_that_opendss_takes_for_the_loads_size_is_refused(noon_kw):
    with pytest.raises(InputError, match="point 3 of the shape ami is -9999"):
        noon_kw([50, 60, -9999, 70], 1, more="useactual=yes")


def test_a_real_export_of_999_kw_is_a_reading(noon_kw):
    assert "no reading" not in noon_kw([50, -700, -999, -800], 1, more="useactual=yes")[1]


@pytest.mark.parametrize("latitude_first", [False, True])
@pytest.mark.parametrize("place", [(35.2, -80.8), (37.8, -122.3), (52.5, 13.4), (-33.9, 151.2), (12.9, 77.6)])
@pytest.mark.parametrize("headings", [(0, 0, 0, 0), (90, 90, 90, 90), (0, 90, 40, 120)])
def test_degrees_in_either_order_give_the_same_map(master, latitude_first, place, headings):
    path_m = np.cumsum([0, *500 * np.exp(1j * np.radians(headings))])
    degrees = np.column_stack([path_m.real, path_m.imag / np.cos(np.radians(place[0]))]) / 111_200 + place
    lines = [
        f"new line.l{n} bus1=b{n} bus2=b{n + 1} length=520 units=m\nnew load.h{n} bus1=b{n + 1} kw=9" for n in range(4)
    ]
    places = [f"setbusxy b{n} {x:.7f} {y:.7f}" for n, (x, y) in enumerate(degrees[:, :: 1 if latitude_first else -1])]
    script = ["new circuit.c basekv=12.47 bus1=b0", *lines, "set voltagebases=[12.47]", "calcv", *places]
    buses = import_feeder(master("\n".join(script)), FleetOrder(solar=1)).scenario.buses
    first, last = (buses.name.tolist().index(name) for name in ("b0.1", "b4.1"))
    span_m = buses.y_m[last] - buses.y_m[first] + 1j * (buses.x_m[last] - buses.x_m[first])
    assert abs(span_m) == pytest.approx(abs(path_m[-1]), rel=0.1)


@pytest.mark.parametrize("gap", [[], pytest.param([""], marks=still_broken("OpenDSS reads it as a point"))])
def test_an_empty_line_does_not_shift_a_shape(noon_kw, gap):
    values = [round(0.2 + hour / 100, 2) for hour in range(1, 48)]
    found_kw, _ = noon_kw([*values[:5], *gap, *values[5:]], 1)
    assert round(found_kw, 2) in (31, 32)
    assert_mended(round(found_kw, 2) == 32, 1)
