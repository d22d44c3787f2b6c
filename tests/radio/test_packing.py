"""Packing loses nothing, its sizes are true, and no bytes can upset the decoder or a controller behind it."""

import numpy as np
import pytest
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.control.frames import FRAME_LIMIT_BYTES
from fairvolt.control.mesh.packing import Packing
from fairvolt.control.rule import FRAME_HEADER, Heard
from fairvolt.control.rules.corridor import RULE
from fairvolt.control.rules.corridor.frame import PACKING


@pytest.fixture(scope="module")
def spoken():
    frames = []

    class Tapped(RULE):
        def step(self, view, heard):
            decision = super().step(view, heard)
            frames.extend([] if decision.frames is None else [decision.frames])
            return decision

    events = [{"at_s": 9, "kind": kind, "to": to} for kind, to in (("solar", 0), ("source", 0.95))]
    play(needing(-1.3, zone(20)), 20, events, Tapped)
    return np.concatenate(frames)


def noise(count, frame_type=PACKING.frame_type, seed=0):
    rng = np.random.default_rng(seed)
    data = rng.integers(256, size=(count, frame_type.itemsize), dtype=np.uint8)
    return (data * (rng.random(data.shape) < rng.random((count, 1)))).view(frame_type)[:, 0]


def test_frames_come_back_whole_and_have_the_size_that_the_air_is_charged(spoken):
    for frames in (spoken, noise(300), spoken[:0]):
        packed = PACKING.pack(frames)
        assert PACKING.unpack(packed).tobytes() == frames.tobytes()
        assert PACKING.size_bytes(frames).tolist() == [len(each) for each in packed]


def test_a_spill_and_a_reversal_take_under_half_the_bytes(spoken):
    sizes = PACKING.size_bytes(spoken)
    assert sizes.mean() < spoken.itemsize / 2 and sizes.max() <= FRAME_LIMIT_BYTES


def test_a_field_that_a_later_version_appends_is_skipped_and_free_while_it_is_0():
    fields = [*FRAME_HEADER, ("v", "<u2")]
    earlier, later = Packing(np.dtype(fields)), Packing(np.dtype([*fields, ("more", "<u8")]))
    frames = noise(50, later.frame_type)
    known = earlier.unpack(later.pack(frames))
    assert known.tolist() == [frame[:-1] for frame in frames.tolist()]
    frames["more"] = 0
    assert later.pack(frames) == earlier.pack(known)


def test_damaged_bytes_are_refused_or_make_some_frame(spoken):
    rng, taken = np.random.default_rng(1), 0
    for packed in PACKING.pack(spoken[:300]):
        for broken in (packed[: rng.integers(len(packed))], packed + rng.bytes(rng.integers(1, 200))):
            with pytest.raises(ValueError, match="packed frame"):
                PACKING.unpack([broken])
        flipped = bytearray(packed)
        flipped[rng.integers(len(packed))] ^= 1 << rng.integers(8)
        for data in (bytes(flipped), rng.bytes(rng.integers(160))):
            try:
                taken += len(PACKING.unpack([data]))
            except ValueError as error:
                assert "packed frame" in str(error)
    assert 100 < taken < 400


def test_no_frame_makes_a_controller_fail_or_command_what_is_unsafe():
    class Jammed(RULE):
        def step(self, view, heard):
            garbage = noise(len(view.v_pu), seed=round(view.now_s[0] * 10))
            return super().step(view, Heard(np.r_[heard.lane, : len(garbage)], np.concatenate([heard.frames, garbage])))

    assert play(needing(-0.5, zone(20)), 15, rule=Jammed).summary["promises"]["safety"]["kept"]
