"""Stored clusters have the digests of their tables, so reading those in pieces must give the same."""

import codecs
import hashlib
import random

import pytest

from fairvolt.wire import text_digest

PARTS = [b"a", b"b,1", b"\n", b"\n", b"\n", b"\r\n", b"\r", b" ", b"\t", b"\x0c", b"\x00", codecs.BOM_UTF8]


@pytest.mark.parametrize("piece_bytes", [1, 2, 7, 1000])
def test_it_is_that_of_the_bare_lines_wherever_the_pieces_end(piece_bytes, tmp_path, monkeypatch):
    monkeypatch.setattr(text_digest, "_PIECE_BYTES", piece_bytes)
    dice, path = random.Random(piece_bytes), tmp_path / "table.csv"
    for _ in range(500):
        path.write_bytes(text := b"".join(dice.choices(PARTS, k=dice.randrange(12))))
        lines = [line.rstrip() for line in text.removeprefix(codecs.BOM_UTF8).splitlines()]
        assert text_digest.text_digest(path) == hashlib.sha256(b"\n".join(filter(None, lines))).hexdigest(), text
