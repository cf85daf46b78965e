#!/usr/bin/env python3
"""Sums the last three fields of adjacent lines with the same key. Also works as the combiner."""

import itertools
import operator
import sys

rows = (line.rsplit("\t", 3) for line in sys.stdin)
for key, group in itertools.groupby(rows, operator.itemgetter(0)):
    impressions = clicks = cost_micros = 0
    for row in group:
        impressions += int(row[1])
        clicks += int(row[2])
        cost_micros += int(row[3])
    sys.stdout.write(f"{key}\t{impressions}\t{clicks}\t{cost_micros}\n")
