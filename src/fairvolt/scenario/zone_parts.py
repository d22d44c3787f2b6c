"""A zone that is parted runs as several, such as `F01@pole7`. Its own name then stands for them all."""

from collections.abc import Iterable


def part_name(zone: str, bus: str) -> str:
    return f"{zone}@{bus}"


def parts_of(zone: str, zones: Iterable[str]) -> dict[str, str]:
    """With the bus at which each begins."""
    stem = part_name(zone, "")
    return {name: name.removeprefix(stem) for name in zones if name.startswith(stem)}
