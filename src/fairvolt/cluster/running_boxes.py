"""Asks the listed addresses whether boxes run there already, which no file on this machine need tell."""

import http.client
import ssl
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

from fairvolt.errors import InputError
from fairvolt.keys.tls import client_context
from fairvolt.serving import SERVER_NAME
from fairvolt.wire.addresses import Address, address_text
from fairvolt.wire.folder import ClusterFolder

_TIMEOUT_S = 4.0  # for each step, which over a mesh takes a second or two
_AT_ONCE = 200


def refuse_boxes_of_another_cluster(boxes: Mapping[str, Address], earlier: ClusterFolder | None) -> None:
    """New files would take their cuts and retirements from them. Boxes of the `earlier` folder may run."""
    tls = None
    if earlier:
        if not earlier.keys.authority_path.exists():  # its boxes share one key, and have no certificates
            return
        tls = client_context(earlier.keys.authority_certificate())
        tls.check_hostname = False
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        answers = pool.map(partial(is_stranger, tls), boxes.values())
        name = next((name for name, is_found in zip(boxes, answers, strict=True) if is_found), None)
        pool.shutdown(cancel_futures=True)
    if name is not None:
        whose = f"another cluster than {earlier.path}" if earlier else "a cluster that was prepared before"
        raise InputError(
            f"the box of {name!r} already runs at {address_text(boxes[name])}, in {whose}; give the folder that it "
            "runs on as --out. For new files, which have none of its deratings, retirements or orders, add --new"
        )


def is_stranger(tls: ssl.SSLContext | None, address: Address) -> bool:
    """A process of fairvolt answers there, with no certificate that `tls` trusts. Nothing secret is sent."""
    if tls:
        with suppress(OSError, UnicodeError), closing(_connection(address)) as connection:
            try:
                connection.connect()
                tls.wrap_socket(connection.sock).close()
            except ssl.SSLCertVerificationError:
                return is_stranger(None, address)
        return False
    with suppress(OSError, UnicodeError, http.client.HTTPException), closing(_connection(address)) as connection:
        connection.request("HEAD", "/")
        return connection.getresponse().getheader("Server", "").strip() == SERVER_NAME
    return False


def _connection(address: Address) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(*address, timeout=_TIMEOUT_S)
