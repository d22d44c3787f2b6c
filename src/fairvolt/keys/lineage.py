"""The operator's keys from the first on, each appointed by the one before. journal/decisions/replaced-operator-key.md

Wherever an `authority` is asked for, `trusted` serves: it has two keys while one replaces the other.
"""

from typing import NamedTuple

from fairvolt.control.orders.signatures import KEY_BYTES, is_signature
from fairvolt.keys.badge import from_text, to_text

_BEFORE_KEY = bytes.fromhex("302a300506032b6570032100")  # in a certificate: RFC 8410
_APPOINTMENT_OF, _RETIREMENT_OF = b"fairvolt next operator key ", b"fairvolt earlier operator keys retired "


class Generation(NamedTuple):
    certificate: bytes  # X.509, as DER
    first_key: bytes = b""  # wrapped under this one, since the keys of boxes' records derive from that for good
    signature: bytes = b""  # by the key before

    @property
    def public_key(self) -> bytes:
        return self.certificate.partition(_BEFORE_KEY)[2][:KEY_BYTES]


class Lineage(NamedTuple):
    generations: tuple[Generation, ...]
    retirement: bytes = b""  # by the latest key, once no machine needs the one before

    @property
    def keys(self) -> list[bytes]:
        return [each.public_key for each in self.generations]

    @property
    def stage(self) -> int:
        """It only rises."""
        return 2 * len(self.generations) + bool(self.retirement)

    @property
    def trusted(self) -> bytes:
        return b"".join(each.public_key for each in self._in_use)

    @property
    def certificates(self) -> bytes:
        return b"".join(each.certificate for each in self._in_use)

    @property
    def appointment(self) -> bytes:
        """What the key before the latest has signed."""
        *earlier, latest = self.generations
        return _APPOINTMENT_OF + Lineage((*earlier, latest._replace(signature=b""))).text().encode()

    @property
    def farewell(self) -> bytes:
        """What `retirement` is a signature of."""
        return _RETIREMENT_OF + Lineage(self.generations).text().encode()

    def text(self) -> str:
        return to_text(*(part for each in self.generations for part in each), self.retirement)

    @property
    def _in_use(self) -> tuple[Generation, ...]:
        return self.generations[-1 if self.retirement else -2 :]


def lineage_in(text: str) -> Lineage:
    """Raises ValueError unless each key has signed the next."""
    *parts, retirement = from_text(text)
    size = len(Generation._fields)
    if len(parts) % size or len(parts) < 2 * size:
        raise ValueError("the operator's keys are cut short")
    whole = Lineage(tuple(Generation(*parts[at : at + size]) for at in range(0, len(parts), size)), retirement)
    proofs = [(retirement, whole.farewell, whole.keys[-1])] if retirement else []
    for count, (earlier, later) in enumerate(zip(whole.generations, whole.generations[1:], strict=False), 2):
        proofs.append((later.signature, Lineage(whole.generations[:count]).appointment, earlier.public_key))
    if not all(is_signature(*proof) for proof in proofs):
        raise ValueError("the operator's keys are not signed by each other")
    return whole


def later_lineage(authority: bytes, own: Lineage | None, offered: Lineage | None) -> Lineage | None:
    """The later of the two, for a holder whose key is from that authority. Raises ValueError if they have forked."""
    if not offered:
        return own
    if not all(ours == theirs for ours, theirs in zip(own.keys if own else [authority], offered.keys, strict=False)):
        raise ValueError("it has another operator's key")
    return offered if not own or offered.stage > own.stage else own
