"""Bills each campaign by the hour."""

from collections.abc import Iterable, Iterator
from datetime import datetime
from decimal import Decimal
from typing import Any

INPUT_COLUMNS = {"campaign_id": str, "event_time": datetime, "price": Decimal}


def map(row: dict[str, Any]) -> Iterator[tuple[tuple[str, str], Decimal]]:
    yield (row["campaign_id"], row["event_time"].strftime("%Y-%m-%dT%H:00:00Z")), row["price"]


def reduce(key: tuple[str, str], values: Iterable[Decimal]) -> Iterator[tuple[int, Decimal, Decimal]]:
    prices = list(values)
    yield len(prices), sum(prices), max(prices)
