"""Rewrites loads and generation as plain ones that do the same, so that nothing else need know of other kinds."""

from collections.abc import Iterable

from fairvolt.errors import InputError
from fairvolt.opendss.engine import Engine
from fairvolt.opendss.syntax import quoted

SHUNT_KINDS = ("load", "generator", "pvsystem", "storage")
_ADMITTANCE = 2  # OpenDSS's number for that LoadModel


def make_plain(engine: Engine) -> None:
    if engine.dss.Solution.LoadModel() == _ADMITTANCE:
        _turn_into_admittances(engine)
    if engine.dss.Solution.Year():
        _apply_growth(engine)
    _disable_opened(engine)
    _earth_solid_stars(engine)
    _close_floating_stars(engine)


def clear_currents_of_opened(engine: Engine) -> None:
    """OpenDSS goes on injecting an open load's last current, or whatever its memory held if it had none.

    Asking for a load's currents works them out anew, and at no voltage they are zero.
    """
    dss = engine.dss
    engine.build_matrix()
    volts = engine.live_volts()
    before, volts[:] = volts.copy(), 0
    for _ in dss.Loads:
        if dss.CktElement.IsOpen(1, 0):
            dss.CktElement.Currents()
    volts[:] = before


def _turn_into_admittances(engine: Engine) -> None:
    """Under that load model, a generator that holds its voltage is an admittance of another size than its kW."""
    as_written = _nominal_siemens(engine, "generator")
    for name in [element.name for element in engine.elements("load", "generator")]:
        engine.command(f"edit {engine.in_command(name)} model=2")
    for name, siemens in _nominal_siemens(engine, "generator").items():
        if siemens and siemens != as_written[name]:
            engine.activate(name)
            kva = complex(engine.number("kw"), engine.number("kvar")) * (as_written[name] / siemens).conjugate()
            engine.command(f"edit {engine.in_command(name)} kw={kva.real} kvar={kva.imag}")
    engine.command("set loadmodel=powerflow")


def _apply_growth(engine: Engine) -> None:
    grown = _nominal_siemens(engine, "load")
    engine.command("set year=0")
    for name, siemens in _nominal_siemens(engine, "load").items():
        engine.activate(name)
        factor = abs(grown[name] / siemens) if siemens else 1
        kw, kvar = factor * engine.number("kw"), engine.number("kvar")
        kvar *= 1 if engine.number("model") in (6, 7) else factor
        engine.command(f"edit {engine.in_command(name)} kw={kw} kvar={kvar}")


def _nominal_siemens(engine: Engine, kind: str) -> dict[str, complex]:
    """OpenDSS tells a load's growth only through its admittance, which it works out anew after an edit."""
    for name, model in [(element.name, engine.text("model")) for element in engine.elements(kind)]:
        engine.command(f"edit {engine.in_command(name)} model={model}")
    engine.dss.Solution.BuildYMatrix(1, True)
    return {element.name: max(engine.siemens().diagonal().tolist(), key=abs) for element in engine.elements(kind)}


def _disable_opened(engine: Engine) -> None:
    """OpenDSS takes a load that is open on some of its phases for an impedance on the others.

    A generator that is open goes on giving its power there.
    """
    commands, active = [], engine.dss.CktElement
    for element in engine.elements(*SHUNT_KINDS):
        if not active.IsOpen(1, 0) or element.kind == "generator":
            continue
        closed = [phase for phase in range(element.phases) if not active.IsOpen(1, phase + 1)]
        is_grounded_star = element.kind == "load" and engine.text("conn") == "wye" and element.nodes[0, -1] < 0
        if closed and not (is_grounded_star and len(closed) < element.phases):
            raise InputError(
                f"{engine.master}: {element.name} is open on only some of its conductors, which fairvolt can model "
                "only for a load in grounded wye. Open all of them, or define one on the phases that remain"
            )
        name, share = engine.in_command(element.name), len(closed) / element.phases
        if closed:
            kv = engine.number("kv") / (3**0.5 if len(closed) == 1 else 1)
            power = f"kw={engine.number('kw') * share} kvar={engine.number('kvar') * share}"
            rest = f"phases={len(closed)} bus1={_bus_with(engine, closed)} kv={kv} {power} model=2"
            commands += [f"close {name} 1", f"edit {name} {rest}"]
        else:
            commands.append(f"disable {name}")
    _change_wiring(engine, commands)


def _earth_solid_stars(engine: Engine) -> None:
    """An `Rneut` of 0 earths a load's star point, and with it whatever else is on that node."""
    points = {
        _bus_with(engine, [-1])
        for load in engine.elements("load")
        if load.nodes[0, -1] >= 0 and engine.text("conn") == "wye"
        if engine.number("rneut") == engine.number("xneut") == 0
    }
    rod = "new reactor.fairvolt_earth_{} phases=1 bus1={} r=1e-4 x=0 normamps=0"
    _change_wiring(engine, [rod.format(*each) for each in enumerate(sorted(points))])


def _close_floating_stars(engine: Engine) -> None:
    """A star whose point touches nothing draws as a delta does. At constant power that point has no stable voltage."""
    stars = {
        star.name: star.nodes[0, -1]
        for star in engine.elements(*SHUNT_KINDS)
        if star.phases == 3 and star.nodes[0, -1] >= 0 and engine.text("conn") == "wye"
    }
    if not stars:
        return
    connected = engine.elements(*engine.classes("TPDClass"), *engine.classes("TPCClass"))
    touched = {node for other in connected if other.name not in stars for node in other.nodes.ravel().tolist()}
    commands = []
    for name, point in stars.items():
        if point not in touched:
            engine.activate(name)
            commands.append(f"edit {engine.in_command(name)} conn=delta bus1={_bus_with(engine, range(3))}")
    _change_wiring(engine, commands)


def _bus_with(engine: Engine, conductors: Iterable[int]) -> str:
    """Of the active element, for a command."""
    bus, nodes = engine.dss.CktElement.BusNames()[0].partition(".")[0], engine.dss.CktElement.NodeOrder()
    return quoted(".".join([bus, *(str(nodes[conductor]) for conductor in conductors)]))


def _change_wiring(engine: Engine, commands: list[str]) -> None:
    for command in (*commands, "makebuslist") if commands else ():
        engine.command(command)
