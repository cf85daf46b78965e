#!/usr/bin/env python3
"""Writes campaign_id, hour, impressions, clicks and cost_micros. The first two are the key."""

import sys

write = sys.stdout.write
for line in sys.stdin:
    fields = line.split("\t", 10)
    impressions = "1" if fields[2] == "impression" else "0"
    clicks = "1" if fields[2] == "click" else "0"
    write(f"{fields[3]}\t{fields[1][:13]}\t{impressions}\t{clicks}\t{fields[9]}\n")
