import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from rigs.grids.scenario_folders import FILES, assert_same, edited, load, problems_of

from fairvolt.errors import InputError


def european(text):
    return text.replace(",", ";").replace(".", ",")


def header_in_capitals(text):
    header, rest = text.split("\n", 1)
    return header.upper().replace("_", " ") + "\n" + rest.replace("solar", "Solar")


SAVED_AS = {
    "semicolons and decimal commas": european,
    "semicolons and decimal points": lambda text: text.replace(",", ";"),
    "tabs": lambda text: text.replace(",", "\t"),
    "quoted decimal commas": lambda text: re.sub(r"(\d+)\.(\d+)", r'"\1,\2"', text),
    "byte-order mark and CRLF": lambda text: "\ufeff" + text.replace("\n", "\r\n"),
    "CR": lambda text: text.replace("\n", "\r"),
    "capitals": header_in_capitals,
    "title and empty rows": lambda text: "Co-op export, May\n\n" + text.replace("\n", "\n,,,\n\n"),
    "sep line": lambda text: "sep=;\n" + european(text),
    "spaces and quotes": lambda text: re.sub(r",(\w+)(?=,)", r', "\1"', text).replace("\n", " \n"),
    "trailing delimiters": lambda text: text.replace("\n", ",,\n"),
    "notes": lambda text: text.replace("\n", ',"notes, in\ntwo lines"\n'),
    "percent signs": lambda text: text.replace("0.45,0.2,0.95", "45%,20 %,95.0%"),
    "zeros left out": lambda text: text.replace("sensor,,0,0,0,0,0,0,0", "sensor").replace(",0,0,0,0,2.5", ",,,,,2.5"),
    "thousands": lambda text: text.replace("1200.5", '"1,200.5"'),
    "European thousands": lambda text: european(text).replace("1200,5", "1.200,5"),
    "spaced thousands": lambda text: european(text).replace("1200,5", "1\xa0200,5"),
    "minus sign": lambda text: text.replace("-100", "\N{MINUS SIGN}100"),
}


@pytest.mark.parametrize("way", SAVED_AS)
def test_gives_the_clean_files_result(tmp_path, way):
    saved = {name: SAVED_AS[way](FILES[name]) for name in ("buses.csv", "devices.csv")}
    assert any(saved[name] != FILES[name] for name in saved)
    assert_same(load(tmp_path / "clean"), load(tmp_path / "saved", saved))


@pytest.mark.parametrize(
    ("files", "message"),
    [
        (edited("buses.csv", "1200.5", '"1,200"'), "row 4, x_m: '1,200' could be decimals or thousands"),
        ({"buses.csv": european(FILES["buses.csv"]).replace("1200,5", "1.200")}, "'1.200' could be decimals or thou"),
        (edited("buses.csv", "10.5", "10,5"), "row 3: 11 cells under 10 columns"),
        (edited("buses.csv", "a1,grid", '"a1,grid'), "row 3: a quote is left open"),
        (edited("devices.csv", "8.5", "8.5 kVA"), "row 2, kva: '8.5 kVA' is not a number"),
        (edited("devices.csv", "8.5", "85%"), "row 2, kva: '85%' is not a number"),
        (edited("devices.csv", "kw,", "kva,"), "the column kva appears twice"),
        (
            {"buses.csv": FILES["buses.csv"] + "Total,,,49.88,3.5,5.25,0,50,60.5,18\n"},
            "row 6: looks like a row of totals",
        ),
        ({"devices.csv": FILES["devices.csv"].replace("barn", "bärn").encode("cp1252")}, "line 5: not UTF-8"),
        ({"devices.csv": FILES["devices.csv"].encode("utf-16")}, "line 1: not UTF-8"),
        ({"devices.csv": ""}, "found no header row"),
        ({"devices.csv": "Title\n\n" + FILES["devices.csv"].replace("\nbarn,b1", "\n\n,,\nbarn,b9")}, "row 9, bus"),
    ],
)
def test_or_a_message_that_names_the_cause(tmp_path, files, message):
    (problem,) = problems_of(tmp_path, files)
    assert message in problem


SPOILED = FILES | {
    "links.csv": "a,b\nroof,cell\n",
    "scenario.toml": "[radio]\nloss=0.1\n[[event]]\nat_s=1\nkind='load'\nprofile=[[0,1],[2,3]]\nfeeders=['A']\n",
}


@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(
    st.sampled_from(sorted(SPOILED)),
    st.floats(0, 1),
    st.integers(0, 30),
    st.text(",;\"'\n\r\0\t .-e19a%=[]é", max_size=5),
)
def test_a_spoiled_file_loads_or_is_refused_but_never_crashes(tmp_path_factory, name, share, cut, noise):
    text = SPOILED[name]
    place = int(share * len(text))
    try:
        scenario = load(tmp_path_factory.mktemp("s"), SPOILED | {name: text[:place] + noise + text[place + cut :]})
    except InputError as error:
        assert all(re.search(r"\.csv|\.toml", problem) for problem in error.problems)
    else:
        assert (scenario.devices.bus >= 0).all() and (scenario.devices.kva >= 0).all() and (scenario.buses.kv > 0).all()
