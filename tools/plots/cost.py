"""Plots what a join costs against the size of its room.

    python3 tools/plots/cost.py OUT.png cost.csv

It needs matplotlib. Each row holds the figures of one `roomstate-lab bench cost --scale S`.
"""

import csv
import sys

import matplotlib.pyplot as plt

PANELS = [
    ("Stage 1: the resident's CPU, ms", "linear", {"processor_ms": None}),
    ("Stage 1: bytes, p99", "linear", {"welcome_p99_bytes": "whole answer", "certificate_p99_bytes": "certificate"}),
    ("Stages 1 and 2, ms", "log", {"whole_state_ms": None}),
    ("A resident's memory, MiB", "log", {"resident_mib": None}),
]


def main(out, path):
    with open(path) as lines:
        rows = list(csv.DictReader(lines))
    entries = [float(row["entries"]) for row in rows]
    figure, panels = plt.subplots(1, len(PANELS), figsize=(13, 3.2), layout="constrained")
    for panel, (title, scale, columns) in zip(panels, PANELS):
        for column, label in columns.items():
            panel.plot(entries, [float(row[column]) for row in rows], "o-", label=label)
        panel.set(title=title, xscale="log", yscale=scale, xlabel="entries in the state")
        panel.grid(alpha=0.3)
        if scale == "linear":
            panel.set_ylim(0, panel.get_ylim()[1] * 1.1)
        if len(columns) > 1:
            panel.legend()
    figure.savefig(out, dpi=90)


if __name__ == "__main__":
    main(*sys.argv[1:])
