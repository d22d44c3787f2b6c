"""How hard scenarios' tables are, in radio hops and in voltage without control.

python benchmarks/scenario_hardness.py [SCENARIO...]
"""

import numpy as np
from arguments import arguments

from fairvolt.launch.campaign.world import uncontrolled_pu
from fairvolt.scenario.links import hops_across
from fairvolt.scenario.load import load_scenario

for name in arguments(__doc__, scenarios=["cloud"]).scenarios:
    world = load_scenario(name)
    hops = hops_across(world.links, world.devices.zone)
    cloud, noon = uncontrolled_pu(world, 0.3, 1.3, 1.01), uncontrolled_pu(world, 1, 0.25, 1.03)
    print(
        f"{name}: hops {hops.min()} / {np.median(hops):g} / {hops.max()};",
        f"cloud {cloud.min():.3f} pu, {(cloud < 0.95).sum():,} buses low;",
        f"noon {noon.max():.3f} pu, {(noon > 1.05).sum():,} buses high",
    )
