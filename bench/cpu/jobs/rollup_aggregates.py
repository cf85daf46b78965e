"""Bills each campaign by the hour, with declared aggregates."""

from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal
from typing import Any

INPUT_COLUMNS = {"campaign_id": str, "event_time": datetime, "price": Decimal}
KEY_COLUMNS = {"campaign_id": str, "hour": str}
AGGREGATES = {"event_count": (sum, int), "cost": (sum, Decimal), "highest_price": (max, Decimal)}


def map(row: dict[str, Any]) -> Iterator[tuple[tuple[str, str], tuple[int, Decimal, Decimal]]]:
    yield (row["campaign_id"], row["event_time"].strftime("%Y-%m-%dT%H:00:00Z")), (1, row["price"], row["price"])
