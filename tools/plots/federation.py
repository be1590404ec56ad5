"""Plots what a resident uses against the number of residents.

    python3 tools/plots/federation.py OUT.png federation.csv

It needs matplotlib. Each row holds figures of one `roomstate-lab storm --calm --residents N`.
"""

import csv
import sys

import matplotlib.pyplot as plt

PANELS = {
    "Sockets": ["sockets_p50", "sockets_worst"],
    "CPU in 30 s, seconds": ["cpu_seconds_p50"],
    "An event reaches 99%, ms": ["spread_p50_ms", "spread_p99_ms"],
}

with open(sys.argv[2]) as lines:
    rows = list(csv.DictReader(lines))
figure, panels = plt.subplots(1, len(PANELS), figsize=(11, 3), layout="constrained")
for panel, (title, columns) in zip(panels, PANELS.items()):
    for column in columns:
        points = [(int(row["residents"]), float(row[column])) for row in rows]
        panel.plot(*zip(*points), "o-", label=column)
    panel.set(title=title, xscale="log", xlabel="residents", ylim=(0, None))
    panel.legend(fontsize=8)
figure.savefig(sys.argv[1], dpi=90)
