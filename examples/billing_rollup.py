"""Totals the impressions, clicks and cost of each campaign in each hour."""


def map(line):
    fields = line.split("\t")
    hour, event_type, campaign_id = fields[1][:13], fields[2], fields[3]
    impressions = 1 if event_type == "impression" else 0
    clicks = 1 if event_type == "click" else 0
    yield (campaign_id, hour), (impressions, clicks, int(fields[9]))


def reduce(key, events):
    total_impressions = total_clicks = total_cost_micros = 0
    for impressions, clicks, cost_micros in events:
        total_impressions += impressions
        total_clicks += clicks
        total_cost_micros += cost_micros
    yield total_impressions, total_clicks, total_cost_micros
