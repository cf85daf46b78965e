#!/usr/bin/env python3
"""Writes campaign_id, hour, impressions, clicks and cost_micros. The first two are the key."""

import datetime
import functools
import sys

COUNTS_BY_EVENT_TYPE = {"impression": "1\t0", "click": "0\t1"}


def parse_hour(timestamp):
    """Returns the hour in UTC of an ISO 8601 timestamp, as 2027-01-07T09."""
    if timestamp[-1:] == "Z" and timestamp[13:14] == ":":
        return convert_to_hour(timestamp[:13] + ":00")  # The cache then hits.
    return convert_to_hour(timestamp)


@functools.lru_cache(maxsize=4096)
def convert_to_hour(timestamp):
    time = datetime.datetime.fromisoformat(timestamp)
    return (time - (time.utcoffset() or datetime.timedelta())).strftime("%Y-%m-%dT%H")


write = sys.stdout.write
for line in sys.stdin:
    if line != "\n":
        fields = line.split("\t", 10)
        counts = COUNTS_BY_EVENT_TYPE[fields[2].strip()]
        write(f"{fields[3].strip()}\t{parse_hour(fields[1])}\t{counts}\t{int(fields[9])}\n")
