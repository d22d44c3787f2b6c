"""A host that is added on a machine where fairvolt has never run."""

import sys
from types import SimpleNamespace

import pytest
from cluster.test_changeover import cluster, prepared_again  # noqa: F401

from fairvolt.host import serve


@pytest.mark.parametrize("step", ["find_rule", "ready_kernels"])
def test_it_has_its_rule_and_its_machine_code_before_it_says_that_it_is_ready(cluster, monkeypatch, step):  # noqa: F811
    monkeypatch.setattr(serve, step, lambda *_: sys.exit("in time"), raising=False)
    monkeypatch.setattr(serve, "serve_spare", lambda *_: sys.exit("ready"))
    with pytest.raises(SystemExit, match="in time"):
        serve.serve_host(prepared_again(cluster, 4), 3, None, None, False, 0, SimpleNamespace(asked=False))
