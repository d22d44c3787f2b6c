"""A file of arrays with a flipped bit gives what was written, or is known to be damaged."""

import io
import re
from contextlib import suppress

import numpy as np
import pytest

from fairvolt.array_files import open_arrays
from fairvolt.grid import nameplates
from fairvolt.scenario.packing import read_packed, write_packed

LONG = np.arange(3000.0)  # zipfile reads a short one whole in any case


def flipped(sound, places):
    for at in places:
        for bit in range(8):
            yield sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :]


def in_headers(sound):
    return [at for found in re.finditer(b"NUMPY", sound) for at in range(found.start(), found.start() + 70)]


@pytest.mark.parametrize("save", [np.savez, np.savez_compressed])
def test_no_bit_changes_what_is_read(save):
    save(file := io.BytesIO(), first=LONG, second=LONG[:9])
    sound = file.getvalue()
    assert dict(open_arrays(sound)).keys() == {"first", "second"}
    for content in flipped(sound, [*range(200), *range(len(sound) - 400, len(sound))]):
        with suppress(ValueError), open_arrays(content) as arrays:
            assert [each.tobytes() for each in arrays.values()] == [LONG.tobytes(), LONG[:9].tobytes()]


def test_a_packed_share_with_a_damaged_header_is_refused(tmp_path):
    write_packed(path := tmp_path / "share.npz", [LONG])
    for content in flipped(sound := path.read_bytes(), in_headers(sound)):
        path.write_bytes(content)
        with pytest.raises(ValueError, match="checksum"):
            read_packed(path)


def test_saved_inverters_with_a_damaged_header_are_refused(tmp_path):
    nameplates.save(path := tmp_path / "inverters.npz", nameplates.Saved(np.zeros(500, nameplates.NAMEPLATE), 7, {}))
    for content in flipped(sound := path.read_bytes(), in_headers(sound)):
        path.write_bytes(content)
        with pytest.raises(nameplates.Damaged):
            nameplates.load(path)
