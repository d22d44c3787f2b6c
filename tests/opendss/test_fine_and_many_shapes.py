"""day/ follows every point of every shape, however fine, uneven or many they are."""

import numpy as np
import pytest

from fairvolt.cli import main
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.opendss import shapes
from fairvolt.scenario.load import load_scenario

MILL = "new load.mill bus1=end kv=12.47 kw=900 pf=1 vminpu=.7 {}\n"
PULSES = "npts=7 mult=[.2 .2 1.2 .2 .2 .5 .2]"
UNEVEN = "npts=6 interval=0 hour=[0 5.3 6.0025 6.005 6.7 24] mult=[.2 .3 1.2 .4 1 .2]"


@pytest.fixture
def gaps_pu(opendss, master, tmp_path):
    """Between day/ and OpenDSS at the far end, at these seconds after 06:00."""

    def compare(body, times_s):
        path, out, dss = master(body), tmp_path / "out", opendss.dss.NewContext()
        assert main(["import", str(path), "--out", str(out), "--solar", "1", "--solar-kw", "0.01"]) == 0
        day = load_scenario(out / "day")
        network, weather, gaps = build_network(day), Weather(day), []
        dss.Text.Command(f'redirect "{path}"')
        dss.Text.Command("set tolerance=1e-7 maxiterations=99 mode=daily number=1 stepsize=1s")
        for t_s in times_s:
            dss.Text.Command(f"solve hour=6 sec={t_s - 1}")
            ours = network.voltages(np.zeros(1), np.zeros(1), *weather.at(round(10 * t_s))[1:])
            theirs = dss.Circuit.AllBusMagPu()[dss.Circuit.AllNodeNames().index("end.2")]
            gaps.append(abs(ours[list(day.buses.name).index("end.2")] - theirs))
        return gaps

    return compare


@pytest.mark.parametrize(
    ("shape", "times_s"),
    [
        (f"sinterval=1 {PULSES}", range(1, 15)),
        (f"sinterval=2.5 {PULSES} qmult=[1 0 0 1 0 0 0]", np.arange(1, 15) * 2.5),
        (f"minterval=90 {PULSES}", 5400 * np.arange(1, 8)),
        (UNEVEN, (1, 9, 13, 18, 2520)),
        ("npts=3 interval=0 hour=[0 12 24] mult=[.1 .5 1.3]", (1, 9000, 30_000, 50_000)),
        ("npts=3 interval=0 hour=[0 2 5] mult=[.1 .5 1.3]", (1, 14_399, 14_401, 30_000)),
        ("npts=6 interval=0 hour=[0 7 7 17 17 24] mult=[.2 .2 1.3 1.3 .2 .2]", (1, 3599, 3601, 39_599, 39_601)),
        (f"{UNEVEN} interpolation=edge", (1, 8.5, 9.5, 17.5, 18.5, 2519, 2521)),
    ],
)
def test_a_load_follows_each_point_of_its_shape(gaps_pu, shape, times_s):
    kvar = " kvar=300" * ("qmult" in shape)
    assert max(gaps_pu(f"new loadshape.s {shape}\n" + MILL.format(f"daily=s{kvar}"), times_s)) < 2e-4


def test_a_source_follows_each_point_of_its_shape(gaps_pu):
    body = "new loadshape.s npts=3 sinterval=4 mult=[1 1.04 .98]\nedit vsource.source daily=s\n" + MILL.format(
        "daily=s"
    )
    assert max(gaps_pu(body, (4, 8, 12))) < 2e-4


def test_thousands_of_homes_each_follow_their_own_meter(gaps_pu):
    body = "".join(
        f"new loadshape.m{n} npts=4 interval=6 mult=[.2 {0.7 + n / 5000} .3 .1]\n"
        f"new line.m{n} phases=1 bus1=end.{n % 3 + 1} bus2=m{n}.1 length=.01\n"
        f"new load.m{n} phases=1 bus1=m{n}.1 kv=7.2 kw=1 vminpu=.7 daily=m{n}\n"
        for n in range(2010)
    )
    assert max(gaps_pu(body, [6 * 3600])) < 2e-4


def test_shapes_with_too_many_rows_keep_their_extremes_and_say_so(imported, monkeypatch):
    monkeypatch.setattr(shapes, "MOST_ROWS", 5000)
    found = imported(f"new loadshape.s sinterval=1 {PULSES}\n" + MILL.format("daily=s"))
    (profile,) = found.day_profiles
    assert len(profile.value) <= 5000
    assert set(profile.value[(profile.clock_s > 600) & (profile.clock_s < 720)].round(3)) == {0.2, 1.2}
    assert any("nothing finer" in warning for warning in found.warnings)
