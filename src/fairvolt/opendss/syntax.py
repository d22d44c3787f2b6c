"""OpenDSS's command language: a line split into its settings, and text put back so that it stays one value."""

import re
from collections.abc import Iterable

from fairvolt.errors import InputError

Setting = tuple[str, str]  # its name, which is empty if it is known by its position, and its value

_CLOSERS = {'"': '"', "'": "'", "[": "]", "(": ")", "{": "}"}
_QUOTED = "|".join(f"\\{opener}[^\\{closer}]*\\{closer}?" for opener, closer in _CLOSERS.items())
_BARE = r"(?:[^ \t,=!/]+|/(?!/))*"  # up to a delimiter or a comment
_SETTING = re.compile(rf"({_QUOTED}|{_BARE})[ \t]*(?:(=)[ \t]*(?:({_QUOTED})|({_BARE})[ \t]*)[,=]?|,?)[ \t]*")
_PLAIN = re.compile(r"[\w.%+-]+")
_ENDS_A_COMMAND = re.compile("[\0\r\n]")


def split(line: str) -> list[Setting]:
    """As in OpenDSS, the first empty value ends the line."""
    settings = []
    for first, equals, enclosed, bare in _SETTING.findall(line.lstrip(" \t")):
        name, value = (_unquoted(first), _unquoted(enclosed) or bare) if equals else ("", _unquoted(first))
        if not value:
            break
        settings.append((name, value))
    return settings


def _unquoted(token: str) -> str:
    closer = _CLOSERS.get(token[:1])
    return token[1:].removesuffix(closer) if closer else token


def quoted(text: str) -> str:
    """Every name or value that came from a user's file goes into a command through this."""
    if _PLAIN.fullmatch(text):
        return text
    if not _ENDS_A_COMMAND.search(text):
        for opener, closer in _CLOSERS.items():
            if closer not in text:
                return opener + text + closer
    raise InputError(f"{text!r} cannot be a name or a value, for the quotes or control characters in it")


def joined(settings: Iterable[Setting]) -> str:
    return " ".join(f"{quoted(name)}={quoted(value)}" if name else quoted(value) for name, value in settings)


class Vocabulary:
    """Commands, options or properties in OpenDSS's order, by which it settles positions and abbreviations."""

    def __init__(self, names: Iterable[str]) -> None:
        self._names = [name.lower() for name in names]
        self._place = {
            name[:length]: place
            for place, name in reversed(list(enumerate(self._names)))
            for length in range(1, len(name) + 1)
        } | {name: place for place, name in enumerate(self._names)}

    def full(self, word: str) -> str | None:
        place = self._place.get(word.lower())
        return None if place is None else self._names[place]

    def spell_out(self, settings: Iterable[Setting], others_too: bool = False) -> list[Setting]:
        """Each with its full name. One that is not in the vocabulary is refused, or with `others_too` left out."""
        named, place = [], -1
        for name, value in settings:
            place = self._place.get(name.lower(), len(self._names)) if name else place + 1
            if place < len(self._names):
                named.append((self._names[place], value))
            elif not others_too:
                raise InputError(f"OpenDSS knows no setting {name!r} here" if name else f"{value!r} is one too many")
        return named
