"""One installation, planned as a grid process does it."""

from fairvolt.cluster.grid_process.description import read_description
from fairvolt.cluster.grid_process.newcomers import plan
from fairvolt.scenario.join import Join


def plan_join(scenario, hosts, device_id, message):
    (line,), _ = plan(scenario, hosts, [], range(device_id, device_id + 1), [read_description(message)])
    return Join.decode(line)
