import copy
import math
import os
import pickle
import subprocess
import sys
from typing import Annotated, Any, NamedTuple

import numba
import numpy as np
import pytest

from fairvolt.compiled import (
    F32,
    F64,
    Doubles,
    Flag,
    Floats,
    Indices,
    array_of,
    cells,
    clip,
    compiled,
    fmax,
    fmin,
    inlined,
    kernel,
    maximum,
    minimum,
    shelf,
    tiles,
    where,
    width,
)
from fairvolt.control.batch.rows import LaneState

TICK_S, SMOOTHING_S, SIDES = 0.1, 0.7, 2


class Meter(LaneState):
    smooth_pu: F32
    age_s: F64

    @inlined
    def step(self, v_pu):
        self.smooth_pu += clip(v_pu - self.smooth_pu, -0.3, 1) * (1 - TICK_S / SMOOTHING_S)
        self.age_s += TICK_S


class Both(NamedTuple):
    meter: Meter
    gain: float

    @compiled
    def scaled(self, side, offset=0.25):
        return self.meter.smooth_pu * self.gain * side + offset


class Sense(LaneState):
    meter: Meter
    high: Flag
    out_s: Annotated[Any, cells(np.float32, SIDES)]
    levels: Annotated[Any, cells(np.uint8, SIDES, 3, together=True)]

    @kernel
    def step(self, v_pu: Floats) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                lane = self[tile, i]
                lane.meter.step(v_pu[lane.row])
                lane.high = lane.meter.smooth_pu > 0.5
                for side in range(SIDES):
                    lane.out_s[side] += 0.3 if lane.high == side else 0.0

    @kernel
    def mark(self, rows: Indices, out: Doubles) -> None:
        for row in rows:
            levels = self[row].levels[1]
            for knot in range(len(levels)):
                levels[knot] = self[row].levels[0, knot] + knot + 1
            out[row] = Both(self.meter[row], 2.0).scaled(1) + Both(self[row].meter, 2.0).scaled(0, offset=1.0)


def stepped(count=150):
    sense, v_pu = Sense(count), np.random.default_rng(0).random(count, np.float32)
    sense.meter.smooth_pu = 0.1
    for _ in range(3):
        sense.step(v_pu)
    return sense, v_pu


@pytest.mark.parametrize("count", [0, 1, 64, 150])
def test_lanes_give_what_numpy_gives_to_the_bit(count):
    sense, v_pu = stepped(count)
    smooth_pu, out_s = np.full(count, 0.1, np.float32), np.zeros((count, 2), np.float32)
    for _ in range(3):
        smooth_pu += np.clip(v_pu - smooth_pu, -0.3, 1) * (1 - TICK_S / SMOOTHING_S)
        out_s[np.arange(count), (smooth_pu > 0.5) * 1] += 0.3
    assert np.array_equal(sense.meter.smooth_pu, smooth_pu) and np.array_equal(sense.out_s, out_s)
    assert sense.meter.age_s[:].tolist() == [0.1 + 0.1 + 0.1] * count


def test_a_kernel_reaches_single_lanes_and_methods_of_tuples():
    (sense, _), out = stepped(), np.zeros(150)
    sense.levels[[70]] = 5
    sense.mark(np.array([3, 70]), out)
    assert sense.levels[[3, 4, 70]][:, 1].tolist() == [[1, 2, 3], [0, 0, 0], [6, 7, 8]]
    assert out[70] == pytest.approx(2 * sense.meter.smooth_pu[70] + 1.25)


@pytest.mark.parametrize("copied", [copy.deepcopy, lambda state: pickle.loads(pickle.dumps(state))])
def test_a_copy_goes_on_by_itself_and_rows_can_be_restored(copied):
    sense, v_pu = stepped()
    twin, rows = copied(sense), np.array([1, 149])
    twin.step(v_pu)
    twin.restore(rows, sense.save(rows))
    assert np.flatnonzero(twin.meter.age_s[:] == sense.meter.age_s[:]).tolist() == [1, 149]


def test_an_argument_of_another_type_is_refused_and_not_compiled_for():
    with pytest.raises(TypeError, match=r"Sense.step needs array\(float32, 1d, C\)"):
        Sense(3).step(np.zeros(3))


@inlined
def formulas(x, y):
    return (
        x * 0.1 + 3 * y - (1 - TICK_S / SMOOTHING_S) / x,
        where(x > 0.1, 0.7, y) * 0.3 + where(x < y, x, 0) * -TICK_S,
        minimum(x, y) * 0.1,
        maximum(x, y) + maximum(x, 1) * 0.1,
        fmin(x, y) * (x > y) / 3,
        fmax(x, y) ** 2 + abs(x - 0.1),
        (x if y > 0 else 0.0) * 0.1 + (0.0 if x > 0 else y) * 0.1 + max(0.0, y if y == y else 0.0) * 0.1 + x * 0.3,
    )


@kernel
def each_formula(x, y, out):
    for i in range(len(x)):
        for which, value in enumerate(formulas(x[i], y[i])):
            out[which, i] = value


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_constants_take_the_precision_of_what_they_meet(dtype):
    x, y = np.random.default_rng(1).normal(size=(2, 500)).astype(dtype)
    x[:3], y[2:5] = (math.nan, 0.1, math.nan), math.nan
    each_formula(x, y, out := np.empty((7, 500)))
    assert np.array_equal(out, np.transpose([formulas(*pair) for pair in zip(x, y, strict=True)]), equal_nan=True)


def test_kept_code_is_made_anew_when_a_constant_or_a_function_of_another_file_changes(tmp_path):
    header = "from fairvolt.compiled import *\n"
    main = (
        "from inner import part\n@kernel\ndef whole(x: float): return part(x)\nprint(whole(2.0), len(whole.stats[1]))"
    )
    (tmp_path / "main.py").write_text(header + main)

    def run(gain, formula):
        (tmp_path / "inner.py").write_text(f"{header}GAIN = {gain}\n@compiled\ndef part(x): return {formula}")
        settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
        return subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings, text=True).split()

    results = [run(3, "x * GAIN"), run(3, "x * GAIN"), run(4, "x * GAIN"), run(4, "x + GAIN")]
    assert results == [["6.0", "0"], ["6.0", "1"], ["8.0", "0"], ["6.0", "0"]]
    for kept in tmp_path.rglob("whole-*"):
        kept.write_bytes(kept.read_bytes()[:100])
    assert run(3, "x * GAIN") == ["6.0", "0"]


def test_kept_code_with_a_flipped_bit_is_made_anew(tmp_path):
    script = "from fairvolt.compiled import *\n@kernel\ndef scaled(x: float): return x * 3.7\nprint(scaled(1.0))"
    (tmp_path / "main.py").write_text(script)
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings) == b"3.7\n"
    (kept,), gain = tmp_path.rglob("scaled-*"), np.float64(3.7).tobytes()
    assert gain in kept.read_bytes()
    kept.write_bytes(kept.read_bytes().replace(gain, np.float64(-3.7).tobytes()))
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings) == b"3.7\n"


def test_a_script_s_own_lanes_are_kept_too(tmp_path):
    script = "from fairvolt.compiled import *\nclass Own(Lane):\n x: F32\n@kernel\ndef size(own: Own): return len(own)"
    (tmp_path / "main.py").write_text(script + "\nprint(size(Own(3)), len(size.stats[1]))")
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    runs = [subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings) for _ in range(2)]
    assert runs == [b"3 0\n", b"3 1\n"]


def test_with_no_place_for_the_cache_it_still_compiles_and_says_once_how_to_keep_it(monkeypatch, caplog):
    monkeypatch.setattr(numba.core.caching.CacheImpl, "_locator_classes", [])
    monkeypatch.setattr(shelf, "_spare_homes", [])
    monkeypatch.setattr(shelf, "folder", shelf.folder.__wrapped__)
    shelf._say_how_to_keep.cache_clear()
    assert [kernel(function)(3) for function in (lambda x: x + 1, lambda x: x * 2)] == [4, 6]
    assert caplog.text.count("NUMBA_CACHE_DIR") == 1


class Picked(NamedTuple):
    rows: Indices
    meter: Meter


@kernel
def count_picked(picked: Picked) -> int:
    return len(picked.rows) + len(picked.meter)


def test_a_tuple_is_refused_for_any_part_of_another_type_although_a_sound_one_came_first():
    rows = np.arange(4)
    assert count_picked(Picked(rows, Meter(3))) == 7
    for parts in ((rows[::2], Meter(3)), (rows * 1.0, Meter(3)), (rows[None], Meter(3)), (rows, Sense(3))):
        with pytest.raises(TypeError, match="count_picked needs"):
            count_picked(Picked(*parts))


PAIR = np.dtype([("kw", "<f4"), ("kvar", "<f4")])


@kernel
def swap(pairs: Annotated[Any, array_of(PAIR)], picked: Picked) -> None:
    for pair in pairs:
        pair.kw, pair.kvar = pair.kvar, pair.kw


def test_an_array_that_only_has_the_right_size_or_may_not_be_written_is_refused():
    picked, pairs = Picked(np.arange(4), Meter(3)), np.array([(1, 2)], PAIR.descr)
    swap(pairs, picked)
    assert pairs.tolist() == [(2, 1)]
    others = pairs.view("f8"), pairs.view([("kvar", "<f4"), ("kw", "<f4")]), pairs.view(PAIR.newbyteorder())
    for other in (*others, np.frombuffer(pairs.tobytes(), PAIR), pairs.tolist(), None):
        with pytest.raises(TypeError, match="swap needs"):
            swap(other, picked)
    for arguments in ((pairs, tuple(picked)), (pairs, picked._replace(meter=object.__new__(Meter))), (pairs,)):
        with pytest.raises(TypeError, match="swap"):
            swap(*arguments)
    assert pairs.tolist() == [(2, 1)]


@pytest.mark.skipif(numba.version_info.short < (0, 62), reason="its LLVM writes pointers in an earlier way")
def test_a_vectorized_loop_prefetches_the_next_tile(monkeypatch):
    """They are put into LLVM's text, whose form a later version may change without any other sign."""
    monkeypatch.setattr(shelf, "folder", lambda: None)

    @kernel
    def smooth(meters: Meter, v_pu: Floats) -> None:
        for tile in range(tiles(meters)):
            for i in range(width(meters, tile)):
                meters[tile, i].smooth_pu += v_pu[meters[tile, i].row]

    smooth(meters := Meter(200), v_pu := np.arange(200, dtype=np.float32))
    assert (meters.smooth_pu[:] == v_pu).all()
    (text,) = smooth.inspect_llvm().values()
    assert "call void @llvm.prefetch" in text and " x float>" in text


@pytest.mark.parametrize("opened", ["file", "folder"])
def test_kept_code_that_anybody_may_write_is_not_run(tmp_path, opened):
    script = "from fairvolt.compiled import *\n@kernel\ndef twice(x: float): return x * 2"
    (tmp_path / "main.py").write_text(script + "\nprint(twice(1.0), len(twice.stats[1]))")
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings)
    (kept,) = tmp_path.rglob("twice-*")
    (kept if opened == "file" else kept.parent).chmod(0o777)
    loaded = bool(os.stat(shelf.__file__).st_mode & 0o002)  # then anybody may change fairvolt itself
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings) == b"2.0 %d\n" % loaded
