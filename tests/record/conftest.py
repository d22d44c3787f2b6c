from dataclasses import replace

import pytest

import fairvolt
from fairvolt.scenario.write import write_scenario


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    folder = tmp_path_factory.mktemp("scenario")
    write_scenario(replace(fairvolt.load("noon:24"), duration_s=2, events=()), folder)
    return folder
