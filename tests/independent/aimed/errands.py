"""The work that aimed drills put a cluster to."""

COPIED_AGAIN_S = 10  # "within seconds"


def change_quiet_devices(stage, request_id, *hosts):
    """Cuts them all, and retires every other one."""
    names = stage.quiet_devices(*hosts)
    stage.for_each(names, lambda name: stage.ask(name, request_id, scale=round(stage.chance.uniform(0.6, 0.9), 3)))
    stage.for_each(names[::2], lambda name: stage.ask(name, f"{request_id}, retired", "retire"))
    return names


def begin_installing(stage, label, count, grid="grid", buses=None):
    for number in range(count):
        bus = stage.chance.choice(buses or list(stage.devices.bus))
        stage.operators.in_background(stage.operators.install, f"{label}/{number}", bus, stage.chance, grid)
