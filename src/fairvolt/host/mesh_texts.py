"""JSON as it crosses a mesh: short, and the same for all boxes that mean the same."""

import json
import re
import zlib
from collections.abc import Mapping
from typing import Any, NamedTuple
from urllib.parse import quote

from fairvolt.host.api_messages import DEVICES_PATH
from fairvolt.wire.relay.relay import name_of

_MOST_BYTES = 1 << 20
_HEX = re.compile(r"([0-9a-f]{2}){40,}")
_BLOB, _OWN_NAME, _OWN_NUMBER, _OWN_PATH, _ESCAPE = SIGILS = "#@$&~"  # each begins a string
_NUMBER_KEYS = "id", "host"
# Words that most texts have. It is part of the format, so it never changes.
_DICTIONARY = (
    b'{"status":"refused","reason":"retry","it is catching up: of its neighbors have answered, and it needs '
    b'"revocations_before":"#","rivals_before":[],"saved_revocations":"saved_serial":"saved_lineage":"peers":['
    b'"/v1/keys","/v1/engage","/v1/release","/v1/requests","/v1/switches","kind":"capacity","seen_version":'
    b'"alone":true,"acknowledged","new_scale":"enrolled":true,"vars_reversed":false,"standby":"recovering"'
    b'"orders":[{"id":"order":"pause","left_s":null,"name":"author":"given_at":"20","operator-key"'
    b'{"device":"@","host":"$","tick":"state":"enrolled","epoch":"version":"scale":1.0,"kva":"kw":"zone":"id":"$",'
    b'"home_zone":"v_pu":1.0"p_kw":"q_kvar":0.0,"soc":null,"ratio":-0.0,"why":"fallback","cmd_kw":"cmd_kvar":'
    b'"mode":"watching","engaged","problem":null}"/v1/devices","/v1/orders",{"zone":0,"signed":["#"]}'
    b'[200,{"status":"heard","clock_s":0,"signed":["#"],"devices":[{"device":"@","id":"$","host":"$","in_zone":true,'
    b'"regulates":false,"in_doubt":false,"has_left":false,"running":true,"saved":true,"in_force":["'
    b'"],"may_hold_curve":false,"ramping_down":false,"winding_down":false}],'
    b'"obeys":["pause","band","reserve","opt_out","limit"],"reads_bylines":true},null]'
)


class Box(NamedTuple):
    number: int
    name: str  # of its device

    @property
    def path(self) -> str:
        return f"{DEVICES_PATH}/{quote(self.name, safe='', errors='replace')}"


def general(value: Any, box: Box, blobs: dict[bytes, bytes], key: str = "") -> Any:
    """Sigils stand for what is that box's own. Long hexadecimal texts, such as orders, go into `blobs` by name."""
    if isinstance(value, dict):
        return {key: general(each, box, blobs, key) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [general(each, box, blobs) for each in value]
    if not isinstance(value, str):
        return _OWN_NUMBER if key in _NUMBER_KEYS and type(value) is int and value == box.number else value
    if _HEX.fullmatch(value):
        name = name_of(blob := bytes.fromhex(value))
        blobs[name] = blob
        return _BLOB + name.hex()
    return {box.name: _OWN_NAME, box.path: _OWN_PATH}.get(value) or _ESCAPE * value.startswith((*SIGILS,)) + value


def particular(value: Any, box: Box, blobs: Mapping[bytes, bytes]) -> Any:
    """The reverse of `general`. Raises KeyError for a blob that is missing, and ValueError."""
    if isinstance(value, dict):
        return {key: particular(each, box, blobs) for key, each in value.items()}
    if isinstance(value, list):
        return [particular(each, box, blobs) for each in value]
    if not isinstance(value, str):
        return value
    if value.startswith(_BLOB):
        return blobs[bytes.fromhex(value[1:])].hex()
    return {_OWN_NAME: box.name, _OWN_NUMBER: box.number, _OWN_PATH: box.path}.get(value, value.removeprefix(_ESCAPE))


def json_bytes(value: Any) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def deflated(data: bytes, known: bytes = b"") -> bytes:
    """`known` is further text that the reader has."""
    packer = zlib.compressobj(9, wbits=-15, zdict=_DICTIONARY + known)
    return packer.compress(data) + packer.flush()


def inflated(data: bytes, known: bytes = b"") -> bytes:
    """Raises ValueError."""
    try:
        return zlib.decompressobj(wbits=-15, zdict=_DICTIONARY + known).decompress(data, _MOST_BYTES)
    except zlib.error as error:
        raise ValueError from error
