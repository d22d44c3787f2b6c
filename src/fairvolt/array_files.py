"""Opens an .npz file only if it is whole. journal/bugs/a-flipped-bit-shifted-an-array.md"""

import io
import zipfile

import numpy as np

_MEMBER_COUNT = slice(-12, -10)  # in the last bytes of a zip file with no comment
_MOST_COUNTED = 0xFFFF


def open_arrays(content: bytes) -> np.lib.npyio.NpzFile:
    """Any damage is a ValueError. NumPy alone tests a checksum only if an array's header leads it to the last byte."""
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            damaged, found = archive.testzip(), min(len(archive.infolist()), _MOST_COUNTED)
    except Exception as error:  # zipfile and zlib have a dozen kinds for a changed byte
        raise ValueError(str(error)) from error
    if damaged or found != int.from_bytes(content[_MEMBER_COUNT], "little"):
        raise ValueError(f"{damaged} fails its checksum" if damaged else "some arrays are missing")
    return np.load(io.BytesIO(content))
