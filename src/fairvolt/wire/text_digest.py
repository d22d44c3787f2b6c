"""A digest of a text file that no editor changes unasked: by a byte order mark, line ends, or blanks at their ends."""

import codecs
import hashlib
from pathlib import Path

import numpy as np

_PIECE_BYTES = 1 << 20  # each host reads the whole fleet's tables, and must not need the memory for them


def text_digest(path: Path) -> str:
    """Empty if it cannot be read."""
    digest, joint = hashlib.sha256(), b""
    try:
        with path.open("rb") as file:
            if file.read(len(codecs.BOM_UTF8)) != codecs.BOM_UTF8:
                file.seek(0)
            while piece := file.read(_PIECE_BYTES) + file.readline():
                if lines := _bare_lines(piece):
                    digest.update(joint + lines)
                    joint = b"\n"
    except OSError:
        return ""
    return digest.hexdigest()


def _bare_lines(piece: bytes) -> bytes:
    codes = np.frombuffer(b"\n" + piece.removesuffix(b"\n") + b"\n", np.uint8)
    if b"\r" in piece or (codes[np.flatnonzero(codes[1:] == ord("\n"))] <= ord(" ")).any():
        return b"\n".join(filter(None, map(bytes.rstrip, piece.splitlines())))
    return piece.removesuffix(b"\n")  # in a tenth of the time
