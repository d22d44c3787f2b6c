"""A process that starts before its machine has its address."""

import errno

import pytest

from fairvolt.errors import InputError
from fairvolt.wire.addresses import listening


@pytest.mark.parametrize(("code", "failure"), [(errno.EADDRNOTAVAIL, SystemExit), (errno.EADDRINUSE, InputError)])
def test_it_exits_to_be_started_again_but_not_if_its_port_is_taken(code, failure):
    with pytest.raises(failure, match="cannot listen"), listening(("127.0.0.1", 7400)):
        raise OSError(code, "refused")
