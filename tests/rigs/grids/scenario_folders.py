"""A tiny scenario folder to spoil in one way at a time, and comparing scenarios."""

from dataclasses import fields, is_dataclass

import numpy as np
import pytest

from fairvolt.errors import InputError
from fairvolt.scenario.load import load_scenario

FILES = {
    "buses.csv": """bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar
grid,,,12.47,0,0,0,0,0,0
a1,grid,A,12.47,1.5,2.5,100,0,10.5,3
a2,a1,A,12.47,1.5,2.5,1200.5,0,20,6
b1,grid,B,12.47,0.5,0.25,-100,50,30,9
""",
    "devices.csv": """device,bus,kind,zone,kva,kw,kwh,soc,soc_min,soc_max,ramp_kw_s
roof,a1,solar,,8.5,7.5,0,0,0,0,2.5
cell,a2,battery,,5.6,5,13.5,0.45,0.2,0.95,2
eye,a2,sensor,,0,0,0,0,0,0,0
barn,b1,solar,east,11,10,0,0,0,0,3
""",
    "scenario.toml": 'name = "tiny"\nduration_s = 20\n',
}


def write_folder(folder, files=None):
    folder.mkdir(parents=True, exist_ok=True)
    for name, content in (FILES | (files or {})).items():
        if content is not None:
            (folder / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return folder


def load(folder, files=None):
    return load_scenario(write_folder(folder, files))


def problems_of(folder, files=None):
    """The messages, without the folder's path."""
    with pytest.raises(InputError) as caught:
        load(folder, files)
    return [problem.replace(f"{folder}/", "") for problem in caught.value.problems]


def edited(name, old, new):
    assert old in FILES[name]
    return {name: FILES[name].replace(old, new)}


def with_toml(text):
    return {"scenario.toml": FILES["scenario.toml"] + text}


def assert_same(a, b):
    if is_dataclass(a):
        for field in (field for field in fields(a) if field.name != "default_zones"):  # writing names every zone
            assert_same(getattr(a, field.name), getattr(b, field.name))
    elif isinstance(a, dict):
        assert a.keys() == b.keys()
        for key in a:
            assert_same(a[key], b[key])
    elif isinstance(a, tuple):
        for x, y in zip(a, b, strict=True):
            assert_same(x, y)
    else:
        np.testing.assert_array_equal(a, b)
