"""A process that starts before its machine has its address, or whose machine fails it later."""

import errno
from contextlib import ExitStack
from unittest.mock import MagicMock

import pytest

from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.errors import InputError
from fairvolt.host.process import HostProcess
from fairvolt.wire.addresses import listening


@pytest.mark.parametrize(("code", "failure"), [(errno.EADDRNOTAVAIL, SystemExit), (errno.EADDRINUSE, InputError)])
def test_it_exits_to_be_started_again_but_not_if_its_port_is_taken(code, failure):
    with pytest.raises(failure, match="cannot listen"), listening(("127.0.0.1", 7400)):
        raise OSError(code, "refused")


def test_so_does_one_that_meets_an_error_of_the_system_while_it_runs(caplog):
    process, stop = MagicMock(_held=ExitStack(), _fenced=False), MagicMock(asked=False)
    process._endpoint.burst_rows.return_value = 1
    process._turn.side_effect = process._serve.side_effect = OSError(errno.EMFILE, "Too many open files")
    assert (HostProcess.serve(process, stop), GridProcess.serve(process, stop, 0)) == (1, 1)
    assert caplog.text.count("Too many open files") == 2
