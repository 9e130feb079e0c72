#!/usr/bin/env python3
"""Prints the panels of dashboard.json from a Prometheus, for a terminal with no Grafana at hand."""

import argparse
import json
import math
import re
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

POINTS = 30
BARS = "▁▂▃▄▅▆▇█"


def query(args: argparse.Namespace, expression: str, end: float) -> list[tuple[dict[str, str], list[float]]]:
    """Returns each series' labels and values, with NaN where it has none."""
    step = 60 * args.minutes / POINTS
    start = end - step * (POINTS - 1)
    expression = expression.replace("$instance", ".*").replace("$__rate_interval", args.rate)
    expression = expression.replace("$__range", f"{math.ceil(end - start)}s").replace("$__interval", f"{math.ceil(step)}s")
    form = urllib.parse.urlencode({"query": expression, "start": start, "end": end, "step": step})
    try:
        with urllib.request.urlopen(f"{args.prometheus.rstrip('/')}/api/v1/query_range", form.encode(), timeout=30) as answer:
            result = json.load(answer)["data"]["result"]
    except urllib.error.HTTPError as refusal:
        sys.exit(f"{expression}: {refusal.read().decode()}")
    except OSError as failure:
        sys.exit(f"{args.prometheus}: {failure}")
    found = [(series["metric"], {round((at - start) / step): float(value) for at, value in series["values"]}) for series in result]
    return [(labels, [values.get(i, math.nan) for i in range(POINTS)]) for labels, values in found]


def figure(value: float, unit: str) -> str:
    if math.isnan(value):
        return "-"
    scale, name = {"s": (1, " s"), "percentunit": (100, "%"), "bytes": (1e-6, " MB"), "Bps": (1e-6, " MB/s"), "reqps": (1, "/s")}.get(unit, (1, ""))
    return f"{value * scale:.{0 if value * scale >= 100 else 3}f}".rstrip("0" if value * scale < 100 else "").rstrip(".") + name


def legend(pattern: str, labels: dict[str, str]) -> str:
    return re.sub(r"{{(\w+)}}", lambda label: labels.get(label[1], ""), pattern)


def show(args: argparse.Namespace, panel: dict[str, Any], end: float) -> None:
    settings = panel["fieldConfig"]["defaults"]
    red = settings["thresholds"]["steps"][-1]["value"] if "thresholds" in settings else math.inf
    lines = [(legend(t["legendFormat"], labels), values) for t in panel["targets"] for labels, values in query(args, t["expr"], end)]
    top = max((v for _, values in lines for v in values if math.isfinite(v)), default=0) or 1
    print(panel["title"] + (f"  ({panel['description']})" if args.explain and "description" in panel else ""))
    for name, values in sorted(lines, key=lambda line: -max(filter(math.isfinite, line[1]), default=0)) if len(panel["targets"]) == 1 else lines:
        if known := [v for v in values if math.isfinite(v)]:
            bars = "".join(BARS[round(max(0, v) / top * (len(BARS) - 1))] if math.isfinite(v) else " " for v in values)
            now, most = figure(values[-1], settings["unit"]), figure(max(known), settings["unit"])
            print(f"  {'!' if values[-1] >= red else ' '} {bars} {now:>12}, at most {most:<12} {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prometheus", nargs="?", default="http://127.0.0.1:9090", help="its URL (%(default)s)")
    parser.add_argument("--minutes", type=float, default=15, help="how far back to look (%(default)s)")
    parser.add_argument("--rate", default="1m", help="the window of rates, which needs four scrapes (%(default)s)")
    parser.add_argument("--explain", action="store_true", help="print what each panel means")
    args, end = parser.parse_args(), time.time()
    for panel in json.loads(Path(__file__).with_name("dashboard.json").read_text())["panels"]:
        if panel["type"] == "row":
            print(f"\n== {panel['title']}")
        else:
            show(args, panel, end)


if __name__ == "__main__":
    main()
