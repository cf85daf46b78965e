"""Runs a Python job's map and reduce in a plain process pool, without checks or recovery.

Usage: pool.py JOB_FILE INPUT_DIRECTORY OUTPUT_DIRECTORY
"""

import multiprocessing
import os
import pickle
import runpy
import sys
from collections import defaultdict
from pathlib import Path

import pyarrow
import pyarrow.parquet

JOB = runpy.run_path(sys.argv[1])
PROCESS_COUNT = len(os.sched_getaffinity(0))


def map_file(path: Path) -> list[bytes]:
    """Returns each partition's pickled groups."""
    groups, map_row = defaultdict(list), JOB["map"]
    for batch in pyarrow.parquet.ParquetFile(path).iter_batches(4096, columns=list(JOB["INPUT_COLUMNS"]), use_threads=False):
        # pyarrow converts a timestamp several times faster without its time zone.
        fields = [field.with_type(pyarrow.timestamp("us")) if pyarrow.types.is_timestamp(field.type) else field for field in batch.schema]
        for row in batch.cast(pyarrow.schema(fields)).to_pylist():
            for key, value in map_row(row):
                groups[key].append(value)
    partitions: list[dict] = [{} for _ in range(PROCESS_COUNT)]
    for key, values in groups.items():
        partitions[hash(key) % PROCESS_COUNT][key] = values
    return [pickle.dumps(partition) for partition in partitions]


def reduce_partition(index: int, segments: tuple[bytes, ...]) -> None:
    groups = defaultdict(list)
    for segment in segments:
        for key, values in pickle.loads(segment).items():
            groups[key] += values
    with open(f"{sys.argv[3]}/part-{index}", "w") as file:
        for key in sorted(groups):
            for result in JOB["reduce"](key, groups[key]):
                file.write("\t".join(map(str, key + result)) + "\n")


if __name__ == "__main__":
    os.mkdir(sys.argv[3])
    with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
        outputs = pool.map(map_file, sorted(Path(sys.argv[2]).rglob("*.parquet")), chunksize=1)
        pool.starmap(reduce_partition, enumerate(zip(*outputs)))
        pool.close()
        pool.join()
