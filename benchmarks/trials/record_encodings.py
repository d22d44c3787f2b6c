"""Ways to store 5 s of one region under the cloud: `python -m benchmarks.trials.record_encodings`."""

import io
import time
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from arguments import arguments

from fairvolt.commissioning.placement import place
from fairvolt.record.layout import PUBLIC_COLUMNS, SIGNAL_COLUMNS
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

NOT_BY_DEVICE = ("steppers", "lag_s")


def parquet(table, **options):
    file = pa.BufferOutputStream()
    pq.write_table(table, file, store_schema=False, **options)
    stored = file.getvalue()
    return len(stored), lambda: pq.read_table(stored, use_threads=False, read_dictionary=["device"])


def arrow(table, compression):
    file = pa.BufferOutputStream()
    with pa.ipc.new_file(file, table.schema, options=pa.ipc.IpcWriteOptions(compression=compression)) as writer:
        writer.write_table(table)
    stored = file.getvalue()
    return len(stored), lambda: pa.ipc.open_file(stored).read_all()


def npz(table):
    file = io.BytesIO()
    np.savez_compressed(file, **{name: table[name].to_numpy() for name in table.column_names})
    return file.tell(), lambda: dict(np.load(io.BytesIO(file.getvalue())))


def least_ns(work, rows):
    costs = []
    for _ in range(5):
        began = time.process_time_ns()
        work()
        costs.append(time.process_time_ns() - began)
    return min(costs) / rows


def required(columns):
    table = pa.table(columns)
    return table.cast(pa.schema([field.with_nullable(False) for field in table.schema]))


if __name__ == "__main__":
    arguments(__doc__)
    pa.set_cpu_count(1)
    region, blocks = split(load_scenario("cloud"))[0], []
    run = RegionRun(region, VirtualCluster(region, "ratio", place(region, 3), 3), blocks.append, 50)
    for _ in range(1400):
        run.step()
    block, count = blocks[-1], len(region.devices)
    names = pa.DictionaryArray.from_arrays(np.tile(np.arange(count, dtype="i4"), 50), region.devices.name.tolist())
    index = {"t_s": np.repeat(np.arange(50) / 10, count), "device": names}
    columns = index | {name: getattr(block, name).ravel() for name in PUBLIC_COLUMNS}
    public, floats = required(columns), list(PUBLIC_COLUMNS)[:-1]
    signals = required({name: getattr(block, name).ravel() for name in SIGNAL_COLUMNS if name not in NOT_BY_DEVICE})
    lean = partial(parquet, use_dictionary=["device"], write_statistics=False, write_batch_size=16384)
    methods = {
        "public: pyarrow's defaults": partial(parquet, pa.table(columns | {"device": names.cast(pa.string())})),
        **{
            f"public: plain, {codec}": partial(lean, public, compression=codec)
            for codec in ("none", "lz4", "snappy", "zstd")
        },
        **{
            f"public: split bytes, {codec}": partial(lean, public, compression=codec, use_byte_stream_split=floats)
            for codec in ("lz4", "zstd")
        },
        "signals: parquet, lz4": partial(lean, signals, compression="lz4"),
        **{f"signals: arrow, {codec}": partial(arrow, signals, codec) for codec in (None, "lz4", "zstd")},
        "signals: npz": partial(npz, signals),
    }
    print(f"{'for each row':32}write ns  read ns    bytes")
    for name, write in methods.items():
        size, read = write()
        print(f"{name:32}{least_ns(write, len(names)):8.0f} {least_ns(read, len(names)):8.0f} {size / len(names):8.1f}")
