"""Totals the impressions, clicks and cost of each campaign in each hour of UTC."""

import datetime
import functools

COUNTS_BY_EVENT_TYPE = {"impression": (1, 0), "click": (0, 1)}


def parse_hour(timestamp):
    """Returns the hour in UTC of an ISO 8601 timestamp, as 2027-01-07T09."""
    if timestamp[-1:] == "Z" and timestamp[13:14] == ":":
        return convert_to_hour(timestamp[:13] + ":00")  # The cache then hits.
    return convert_to_hour(timestamp)


@functools.lru_cache(maxsize=4096)
def convert_to_hour(timestamp):
    time = datetime.datetime.fromisoformat(timestamp)
    return (time - (time.utcoffset() or datetime.timedelta())).strftime("%Y-%m-%dT%H")


def map(line):
    fields = line.split("\t")
    impressions, clicks = COUNTS_BY_EVENT_TYPE[fields[2].strip()]
    yield (fields[3].strip(), parse_hour(fields[1])), (impressions, clicks, int(fields[9]))


def reduce(key, events):
    total_impressions = total_clicks = total_cost_micros = 0
    for impressions, clicks, cost_micros in events:
        total_impressions += impressions
        total_clicks += clicks
        total_cost_micros += cost_micros
    yield total_impressions, total_clicks, total_cost_micros
