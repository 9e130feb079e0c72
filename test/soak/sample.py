#!/usr/bin/env python3
"""Runs a scenario on this machine, and writes what each node holds every 10 s as CSV.

usage: sample.py TIDEWATER SCENARIO SERIES.csv FIRST_PORT [flags of `tidewater run`]
"""

import contextlib
import csv
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

EVERY_S = 10
METRICS = {
    "started": "process_start_time_seconds",
    "rss_bytes": "process_resident_memory_bytes",
    "heap_goal_bytes": "go_memstats_next_gc_bytes",
    "goroutines": "go_goroutines",
    "open_files": "process_open_fds",
}


def nodes(scenario):
    """Lists the nodes in the order of their ports: two each, of which the API is the second."""
    text = Path(scenario).read_text()
    for role in ("relay", "builder"):
        count = int(re.search(rf"^{role}s = (\d+)", text, re.M)[1])
        yield from (f"{role}-{i}" for i in range(count))


def metrics(port):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=0.5) as answer:
        text = answer.read().decode()
    found = [re.search(rf"^{name} (\S+)", text, re.M) for name in METRICS.values()]
    if not all(found):
        raise OSError("some metrics are missing")
    return [round(float(match[1])) for match in found]


def disk_bytes(disks, node):
    total = 0
    for folder in Path(disks).glob(f"*/{node}"):
        for parent, _, files in os.walk(folder):
            for name in files:
                with contextlib.suppress(FileNotFoundError):  # pruned meanwhile
                    total += os.path.getsize(os.path.join(parent, name))
    return total


def main(tidewater, scenario, series, port, *flags):
    with tempfile.TemporaryDirectory() as disks, open(series, "w", buffering=1) as file:
        rows = csv.writer(file, lineterminator="\n")
        rows.writerow(["seconds", "node", *METRICS, "disk_bytes"])
        run = subprocess.Popen([tidewater, "run", scenario, "--dir", disks, "--port", port, *flags])
        began = time.monotonic()
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return run.wait(EVERY_S - (time.monotonic() - began) % EVERY_S)
            seconds = round(time.monotonic() - began)
            for i, node in enumerate(nodes(scenario)):
                with contextlib.suppress(OSError):  # killed, paused or cut short: no sample
                    rows.writerow([seconds, node, *metrics(int(port) + 2 * i + 1), disk_bytes(disks, node)])


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) >= 5 else __doc__)
