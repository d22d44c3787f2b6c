"""Settings that an installation's line in the ledger lacks. No line ever changes, so a later one adds them."""

from fairvolt.scenario.join import Join
from fairvolt.wire.ledger import NO_JOIN

_AMENDMENT = NO_JOIN + b'"amended","join":'


def amendment(join: Join) -> bytes:
    """`join` has only the added settings. Whoever counts installations skips this line."""
    return b"%s%s}" % (_AMENDMENT, join.encode())


def join_in(line: bytes) -> Join | None:
    """The installation or the amendment that it holds."""
    if line.startswith(_AMENDMENT):
        return Join.decode(line[len(_AMENDMENT) : -1])
    return None if line.startswith(NO_JOIN) else Join.decode(line)
