"""A feeder's files come from others: whatever they say, OpenDSS writes no file and is asked to load no library."""

import random
from itertools import count, takewhile

import pytest

from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.syntax import quoted, split

BODY = """
new load.a bus1=end kv=12.47 kw=500
new energymeter.m line.trunk
new loadshape.s npts=2 interval=12 mult=[1 2]
new generator.g bus1=end kv=12.47 kw=10
new transformer.r buses=[end out] kvs=[12.47 12.47]
new regcontrol.r transformer=r
"""


@pytest.fixture
def home(tmp_path, monkeypatch):
    """The user's folder. It holds OpenDSS's scratch folder too, so `../` from there ends in it."""
    home = tmp_path / "home"
    home.mkdir()
    (home / "mine.csv").write_text("mine")
    monkeypatch.setattr("tempfile.tempdir", str(home))
    monkeypatch.chdir(home)
    return home


def files(home):
    found = (path for path in home.iterdir() if not path.name.startswith("fairvolt-"))
    return {path.name: path.is_file() and path.read_bytes() for path in found}


@pytest.mark.parametrize(
    "lines",
    [
        "export,voltages,{home}/mine.csv",
        "'export' voltages {home}/mine.csv",
        "(expo)voltages,{home}/mine.csv",
        "=export voltages {home}/mine.csv",
        "var @do=export\n@do voltages {home}/mine.csv",
        "var @do=@later\nvar @later=export\n@do voltages {home}/mine.csv",
        "[save] circuit dir={home}/saved",
        "save,load,mine.csv,{home}",
        'set "datapath"={home}/made',
        "set loadmult=1 datap={home} 'recorder'=yes\nsolve",
        "set bus=end {home} end\nset 'demandinterval'=yes\nsolve mode=daily number=1\nset controlmode=off",
        "set 'datapath'={home}\nnew loadshape.x npts=2 mult=[1 2]\n~ 'action'=dblsave",
        "set 'datapath'={home}\nedit loadshape.s act=d",
        "set 'datapath'={home}\nenergymeter.m.action=zonedump",
        "set 'datapath'={home}\nedit energymeter.m line.trunk 1 save",
        "set 'datapath'={home}\nedit generator.g debug=yes",
        "set 'datapath'={home}\nsolve\nsolve mode=harmonics\nsolve mode=autoadd",
    ],
)
def test_no_spelling_of_a_command_writes_a_file(master, home, lines):
    found = import_feeder(master(BODY, "solve\n" + lines.format(home=home)), FleetOrder(solar=2))
    assert not [*home.glob("fairvolt-*/*")]  # nor in the scratch folder, which a name with `../` would leave
    compare_with_opendss(found.scenario)  # reads the files again, as replay and hosting do
    assert files(home) == {"mine.csv": b"mine"}
    assert found.load_kw == pytest.approx(500)


@pytest.mark.parametrize(
    "lines",
    [
        "edit generator.g 'usermodel'=absent",
        "edit generator.g us=absent",
        "edit generator.g d=1 absent",
        "edit generator.g kw=1\nm (sh)=absent",
        "select generator.g\nus=absent",
        "generator.g.us=absent",
        "set class=generator\ng.us=absent",
        "var @it=generator.g\nedit @it,us=absent",
        "batchedit generator..* us=absent",
        "new storage.s bus1=end dyn=absent",
        "new pvsystem.p bus1=end class=1 absent",
        "new capacitor.c bus1=end\nnew capcontrol.c line.tail 1 c u=absent",
    ],
)
def test_no_spelling_of_a_property_loads_a_library(master, home, lines):
    with pytest.raises(InputError, match=r"master.dss, line \d+: fairvolt does not load user-written models"):
        import_feeder(master(BODY, lines), FleetOrder())


def test_a_value_cannot_break_out_of_its_quotes(master, home):
    with pytest.raises(InputError) as refusal:
        import_feeder(master(BODY, """generator.g.kw=(1" us="absent)"""), FleetOrder())
    assert "Not Loaded" not in str(refusal.value)


def test_names_stay_names_in_the_commands_that_fairvolt_sends(master, home):
    body = """
        new (pvsystem.p" us="absent) bus1=end kv=12.47 kva=50 pmpp=50
        new line.spur bus1=end bus2=(x" us="absent) length=0.1
        new load.x bus1=(x" us="absent) kv=12.47 kw=500
    """
    scenario = import_feeder(master(body), FleetOrder(solar=3)).scenario
    assert max(case.error_pu for case in compare_with_opendss(scenario)) < 1e-4


def test_replay_is_guarded_too(master, home, tmp_path):
    path, out, record = master(BODY), tmp_path / "out", tmp_path / "record"
    assert main(["import", str(path), "--out", str(out), "--solar", "2"]) == 0
    (out / "scenario.toml").write_text("duration_s = 2\nsource_pu = 1.02\n")
    assert main(["simulate", str(out), "--control", "none", "--out", str(record)]) == 0
    master(BODY, f"solve\nexport,voltages,{home}/mine.csv")
    assert main(["replay", str(record)]) == 0
    assert files(home) == {"mine.csv": b"mine"}


def test_lines_are_split_as_by_opendss_and_quoted_text_stays_whole(opendss):
    parser, dice = opendss.dss.NewContext().Parser, random.Random(1)

    def theirs(line):
        parser.CmdString(line)
        return list(takewhile(lambda setting: setting[1], ((parser.NextParam(), parser.StrValue()) for _ in count())))

    for _ in range(20_000):
        line = "".join(dice.choices("aaabbb1.   \t,,===\"\"''()[]{}!/|~", k=dice.randint(1, 14)))
        assert split(line) == theirs(line), line
        if set("\"')]}") - set(line):  # some quote is left to put it in
            assert theirs(f"a={quoted(line)} b=1") == [("a", line), ("b", "1")]


LATERAL = """
new line.spur phases=1 bus1=({0}) bus2=x.1 r1=0.001 x1=0.001 length=0.001
new generator.roof phases=1 bus1=x.1 kv=7.2 kw=10
"""


@pytest.mark.parametrize("reduce", ["reduce", "edit energymeter.m action=r", "batchedit energymeter..* action=reduce"])
@pytest.mark.parametrize("bus", ["mid.1 debugtrace=yes", "mid.1,us=absent", 'mid.1" us="absent'])
def test_a_bus_is_not_pasted_into_a_command_by_a_reduction(master, home, bus, reduce):
    with pytest.raises(InputError, match=r"line \d+: the feeder cannot be reduced .* 'mid\.1"):
        import_feeder(master(BODY + LATERAL.format(bus), f"solve\nset reduceoption=laterals\n{reduce}"), FleetOrder())


@pytest.mark.parametrize("reduce", ["reduce", "energymeter.m.action=reduce"])
def test_a_feeder_of_plain_names_is_reduced(imported, reduce):
    found = imported(BODY + LATERAL.format("mid.1"), f"solve\nset reduceoption=laterals\n{reduce}")
    assert "x.1" not in found.scenario.buses.name


def test_a_bus_is_not_pasted_into_a_command_by_obfuscating(imported):
    found = imported(BODY + "new generator.roof phases=1 bus1=(end.1 us=absent) kv=7.2 kw=10\n", "obfuscate")
    assert "end.1" in found.scenario.buses.name
