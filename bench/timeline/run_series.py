"""Runs one job at each multiple of a period, and saves its status, attempts and output checksums.

The cluster is that of MILLRACE_CLUSTER, MILLRACE_TOKEN_FILE and MILLRACE_CERTIFICATE. Each host
runs follow_series.py with the same --start and --period.
"""

import argparse
import gzip
import hashlib
import json
import os
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any


def fetch_json(route: str) -> Any:
    """Returns the first coordinator's reply that succeeds."""
    context = ssl.create_default_context(cafile=os.environ["MILLRACE_CERTIFICATE"])
    headers = {"Authorization": "Bearer " + Path(os.environ["MILLRACE_TOKEN_FILE"]).read_text().strip()}
    errors = []
    for url in os.environ["MILLRACE_CLUSTER"].split(","):
        try:
            with urllib.request.urlopen(urllib.request.Request(f"{url}/api/v1{route}", headers=headers), context=context) as reply:
                return json.load(reply)
        except OSError as error:
            errors.append(error)
    raise OSError(f"no coordinator answered {route}: {errors}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", nargs="+", help="millrace run and its arguments, without --output")
    parser.add_argument("--start", type=float, required=True, help="epoch seconds of the first job")
    parser.add_argument("--period", type=float, required=True, help="seconds between jobs")
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--output", required=True, help="the prefix of the outputs' URIs")
    parser.add_argument("--records", required=True, help="writes RECORDS-INDEX.json.gz")
    options = parser.parse_args()
    for index in range(options.count):
        delay_seconds = options.start + index * options.period - time.time()
        if delay_seconds < -1:
            print(f"job {index} is skipped, because it would start {-delay_seconds:.0f} s late", flush=True)
            continue
        time.sleep(max(0, delay_seconds))
        command = [*options.command, "--json", "--output", f"{options.output}-{index}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not result.stdout:
            print(f"job {index} exited with {result.returncode}: {result.stderr[-500:]}", flush=True)
            continue
        status = json.loads(result.stdout)
        record = {"status": status, "attempts": fetch_json(f"/jobs/{status['id']}/attempts")}
        if status["state"] == "COMMITTED":
            files = fetch_json(f"/jobs/{status['id']}/report")["outputFiles"]
            record["digest"] = hashlib.sha256(json.dumps(files).encode()).hexdigest()[:12]
        with gzip.open(f"{options.records}-{index}.json.gz", "wt") as output:
            json.dump(record, output)
        counts = {name: count for name, count in status["attempts"].items() if isinstance(count, int) and count and "Bytes" not in name}
        print(index, status["state"], record.get("digest", status["failure"]), status["milestoneMillis"], counts, flush=True)


if __name__ == "__main__":
    main()
