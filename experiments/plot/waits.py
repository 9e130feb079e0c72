"""Draws the tail of the wait in some reports: waits.py OUT.png LABEL=REPORT.json... It needs matplotlib."""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt  # type: ignore


def main(out: str, runs: list[str]) -> None:
    figure, axes = plt.subplots(figsize=(7, 3), layout="constrained")
    for run in runs:
        label, path = run.rsplit("=", 1)
        shares: list[float] = json.loads(Path(path).read_text())["wait_shares"]
        axes.plot([i / 10 for i in range(len(shares))], [1 - share for share in shares], label=label)
    axes.axhline(0.01, color="grey", linewidth=0.7)
    axes.set(yscale="log", xlim=(0, 7), ylim=(1e-5, 1.2), xlabel="the wait, in ticks of 500 ms", ylabel="deliveries that took longer")
    axes.yaxis.set_major_formatter(lambda share, _: f"{100 * share:g}%")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(out, dpi=110)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
