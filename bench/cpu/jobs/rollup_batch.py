"""Bills each campaign by the hour, with pyarrow."""

from datetime import datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

INPUT_COLUMNS = {"campaign_id": str, "event_time": datetime, "price": "decimal(18, 6)"}
KEY_COLUMNS = {"campaign_id": str, "hour": datetime}
AGGREGATES = {"event_count": (sum, int), "cost": (sum, Decimal), "highest_price": (max, Decimal)}


def map_batch(events: pa.Table) -> pa.Table:
    times = events["event_time"].cast(pa.timestamp("us"))  # With a zone, each row has a look-up.
    return pa.table(
        {
            "campaign_id": events["campaign_id"],
            "hour": pc.floor_temporal(times, unit="hour"),
            "event_count": pa.repeat(1, len(events)),
            "cost": events["price"],
            "highest_price": events["price"],
        }
    )
