from typing import NamedTuple


class Machine(NamedTuple):
    """A host, a grid process or a box, as its credential names it."""

    role: str
    place: int  # among those of its role; a box's is its device's id
    number: int  # on the wire
    address: tuple[str, int]

    @property
    def name(self) -> str:
        return f"{self.role}-{self.place}"

    @property
    def is_box(self) -> bool:
        return self.role == "agent"
