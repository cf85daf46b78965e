"""Writes pyarrow.orc, with the rows of WriteSparkFixtures.java and ORC's C++ writer."""

from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
from pyarrow import orc

ids = range(2500)
table = pa.table(
    {
        "id": ids,
        "name": [f"é{id % 5}" if id % 3 else None for id in ids],
        "is_even": [id % 2 == 0 for id in ids],
        "ratio": pa.array([id / 4 for id in ids], pa.float32()),
        "price": pa.array([Decimal(id) / 4 - 9 for id in ids], pa.decimal128(9, 2)),
        "total": pa.array([10**21 + Decimal(id) / 2 for id in ids], pa.decimal128(30, 3)),
        "day": [date(1969, 12, 30) + timedelta(id) for id in ids],
        "time": pa.array([id * 1500001 - 1000000 for id in ids], pa.timestamp("us", "UTC")),
        "early": pa.array([-1500 for _ in ids], pa.timestamp("ms")),
        "local_time": pa.array(ids, pa.timestamp("s")),
        "tags": [None if id % 4 == 3 else [id, None, 7][: id % 4] for id in ids],
        "geo": [{"city": str(id), "unread": 1.5} if id % 5 else None for id in ids],
        "counts": pa.array([[("k", id)] for id in ids], pa.map_(pa.string(), pa.int64())),
    }
)
orc.write_table(table, Path(__file__).with_name("pyarrow.orc"), compression="zlib", stripe_size=1, batch_size=1100)
