"""The recorder's process, as its grid process sees it. `recording` is its program."""

import os
from typing import IO, NamedTuple

from fairvolt.cluster.children import Child, start_helper

OPERATES = b"o"  # its word once it plays the scenario's operator

_MAIN = "from fairvolt.cluster.grid_process.recording import main; main()"


class RecorderProcess(NamedTuple):
    """It does nothing until it is briefed, and ends when its input does."""

    child: Child
    input: IO[bytes]
    word: IO[bytes]  # a byte once it is ready, and then one for each write that it loses, and `OPERATES`

    @classmethod
    def start(cls, watch_fd: int | None = None) -> "RecorderProcess":
        (word_fd, its_word), (its_input, input_fd) = os.pipe(), os.pipe()
        child = start_helper(["-c", _MAIN, its_word, *filter(None, [watch_fd])], {0: its_input})
        os.close(its_word)
        os.close(its_input)
        return cls(child, os.fdopen(input_fd, "wb"), os.fdopen(word_fd, "rb", buffering=0))
