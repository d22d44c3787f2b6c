"""A controller's map, read from the text that `AreaMap.text` gave."""

import base64
import io
import zlib

import numpy as np

from fairvolt.commissioning.area_map import AreaMap
from fairvolt.commissioning.feeder_map import FeederMap


def read_map(text: str) -> AreaMap:
    """Raises ValueError if it is damaged."""
    try:
        saved = dict(np.load(io.BytesIO(zlib.decompress(base64.b64decode(text)))))
    except (zlib.error, ValueError) as error:
        raise ValueError("its map of the feeder is damaged") from error
    return (FeederMap if "transfers" in saved else AreaMap).from_arrays(saved)
