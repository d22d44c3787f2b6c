from dataclasses import replace

import numpy as np

from fairvolt.audit.results.series import GROUP, read_series
from fairvolt.record.read import Record
from fairvolt.web.film import rounded
from fairvolt.web.packing import pack, pack_counts, whole
from fairvolt.web.trends import trends_for_page
from fairvolt.web.world import World


def test_the_browser_reads_back_what_was_packed(unpacked):
    values = np.random.default_rng(1).uniform(-3.2, 3.2, (7, 50)).round(4)
    values[2, 3], values[0, 0] = np.nan, np.nan
    np.testing.assert_array_equal(unpacked(pack_counts(whole(values, 10_000, size=2), 10_000)), values)
    np.testing.assert_array_equal(unpacked(pack(values[2], 10_000)), values[2])
    np.testing.assert_array_equal(unpacked(pack_counts(whole([1e9, -1e9], 1, size=2), 1)), [32767, -32767])


def test_rounding_never_hides_a_bus_that_is_out_of_band():
    shown = rounded(np.array([0.94758, 0.94999, 0.95, 0.95001, 1.04999, 1.05, 1.05001]), (0.95, 1.05))
    assert whole(shown, 10_000).tolist() == [9476, 9499, 9500, 9500, 10500, 10500, 10501]


def test_thinning_a_long_run_keeps_its_worst_second(unpacked, uncontrolled):
    (short,) = read_series(uncontrolled)
    rows = np.zeros(50_001, int)
    by_second = {name: a[rows] for name, a in vars(short).items() if np.shape(short.t_s) == getattr(a, "shape", ())[:1]}
    series = replace(short, **by_second | {"t_s": np.arange(len(rows), dtype=float), "groups": np.zeros(0, GROUP)})
    series.v_min_pu[31_337, 1], series.messages[50_000] = 0.9, 123_456
    trends = trends_for_page(World(Record(uncontrolled).regions()), [series])
    assert len(unpacked(trends["t_s"])) <= 1000 and unpacked(trends["t_s"])[-1] == 50_000.9
    assert np.nanmin(unpacked(trends["feeders"]["v_min_pu"])) == 0.9 and unpacked(trends["messages"])[-1] == 123_456
