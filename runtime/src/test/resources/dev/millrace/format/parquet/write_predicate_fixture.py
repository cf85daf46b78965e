"""Writes predicate.parquet for PredicateTest: clustered values in small, indexed pages."""

import datetime
import decimal
import math
import pathlib
import random
import uuid
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNT = 2400
generator = random.Random(1)


def create_column(data_type: pa.DataType, create_value: Callable[[int], object]) -> pa.Array:
    """Takes values from -40 to 40 that drift slowly, with runs of nulls, single nulls and neither."""
    values: list[object] = []
    while len(values) < ROW_COUNT:
        center = generator.choice([0, generator.randint(-37, 37), generator.randint(-37, 37)])
        spread = generator.choice([0, 1, 3])
        null_share = generator.choice([0, 0, 0, 0.1, 1])
        for _ in range(generator.choice([30, 150, 500])):
            value = create_value(center + generator.randint(-spread, spread))
            values.append(None if generator.random() < null_share else value)
    return pa.array(values[:ROW_COUNT], data_type)


def create_float(value: int) -> float:
    if value % 5 == 0 and generator.random() < 0.05:
        return math.nan
    return generator.choice([0.0, -0.0]) if value == 0 else value / 10


def create_text(value: int) -> str:
    return "aé日😀"[value % 4] + "-prefix-" + chr(ord("z") + value) * (abs(value) % 3)


start = datetime.datetime(2027, 1, 5, tzinfo=datetime.UTC)
columns = {
    "id": pa.array(range(ROW_COUNT), pa.int64()),
    "small": create_column(pa.int32(), lambda value: value),
    "big": create_column(pa.int64(), lambda value: value * 2**57),
    "u32": create_column(pa.uint32(), lambda value: 2**31 + value),
    "u64": create_column(pa.uint64(), lambda value: 2**63 + value),
    "single": create_column(pa.float32(), create_float),
    "wide": create_column(pa.float64(), create_float),
    "price": create_column(pa.decimal128(9, 2), lambda value: decimal.Decimal(value) / 4),
    "total": create_column(pa.decimal128(30, 2), lambda value: decimal.Decimal(value) * 75),
    "name": create_column(pa.string(), create_text),
    "flag": create_column(pa.bool_(), lambda value: value > 0),
    "dt": create_column(pa.date32(), lambda value: start.date() + datetime.timedelta(value // 10)),
    "ts": create_column(
        pa.timestamp("ms"), lambda value: start + datetime.timedelta(hours=value * 1.5)
    ),
    "token": create_column(pa.uuid(), lambda value: uuid.UUID(int=value * 2**121 % 2**128).bytes),
    "geo": create_column(
        pa.struct([("zone", pa.int32())]), lambda value: {"zone": value if value % 7 else None}
    ),
    "tags": create_column(pa.list_(pa.int64()), lambda value: [value] * (value % 4)),
}
pq.write_table(
    pa.table(columns),
    pathlib.Path(__file__).with_name("predicate.parquet"),
    row_group_size=400,
    data_page_size=1,
    write_batch_size=67,
    write_page_index=True,
    store_decimal_as_integer=True,
    store_schema=False,
    use_dictionary=["name", "small", "tags"],
    compression="zstd",
)
