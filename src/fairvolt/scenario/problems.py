"""Collecting what is wrong with an input, so that the user hears of all of it at once."""

import difflib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from fairvolt.errors import InputError

SHOWN_OF_A_KIND = 5
MOST_SHOWN = 100
_COMPARED_FOR_A_HINT = 500


class Problems:
    def __init__(self) -> None:
        self.found: list[str] = []
        self.count = 0  # with those past the most that are shown

    def add(self, problem: str) -> None:
        self.count += 1
        if self.count <= MOST_SHOWN:
            self.found.append(problem)

    def add_each(self, where: str, cases: Sequence[int], describe: Callable[[int], str]) -> None:
        """Problems of one kind: the first few in full, the rest as a count."""
        for case in cases[:SHOWN_OF_A_KIND]:
            self.add(describe(case) if self.count < MOST_SHOWN else where)
        if len(cases) > SHOWN_OF_A_KIND:
            self.add(f"{where}: and {len(cases) - SHOWN_OF_A_KIND:,} more like that")

    @contextmanager
    def collecting(self) -> Iterator[None]:
        """Note an InputError and carry on after the block."""
        try:
            yield
        except InputError as error:
            for problem in error.problems:
                self.add(problem)

    def raise_any(self) -> None:
        if self.count > MOST_SHOWN:
            raise InputError(*self.found, f"and {self.count - MOST_SHOWN:,} more problems")
        if self.found:
            raise InputError(*self.found)


def quoted(value: object) -> str:
    """A user's value, short and with control characters escaped, for a message."""
    text = repr(value)
    return text if len(text) <= 60 else f"{text[:57]}..."


def hint(word: str, known: Iterable[str]) -> str:
    """The tail of a message that suggests what `word` was meant to be, or nothing."""
    word, names = word.casefold()[:100], list(known)
    for length in range(1, len(word) + 1):
        if len(names) <= _COMPARED_FOR_A_HINT:
            break
        names = [name for name in names if name[:length].casefold() == word[:length]] or names[:_COMPARED_FOR_A_HINT]
    folded = {name.casefold(): name for name in names[:_COMPARED_FOR_A_HINT]}
    close = difflib.get_close_matches(word, folded, 1, 0.7)
    return f"; did you mean {quoted(folded[close[0]])}?" if close else ""


def read_text(path: Path, max_bytes: int) -> str:
    """A UTF-8 file, with or without a byte-order mark."""
    try:
        if not path.is_file():
            raise InputError(f"{path}: there is no such file")
        if path.stat().st_size > max_bytes:
            raise InputError(f"{path}: larger than the limit of {max_bytes // 2**20} MiB")
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}, line {line}: not UTF-8 text; save it as UTF-8 ('CSV UTF-8' in Excel)") from None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
