"""Plots the joins of storms: their distribution, and their times across the heal.

    python3 tools/plots/storm.py OUT.png LABEL=HEAL_SECONDS=joins.jsonl...

It needs matplotlib. `roomstate-lab storm --out DIR` writes the rows.
"""

import json
import sys

import matplotlib.pyplot as plt


def main(out, *runs):
    figure, (spread, timeline) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    for run in runs:
        label, heal_seconds, path = run.split("=")
        with open(path) as lines:
            joins = [join for join in map(json.loads, lines) if join["in_reach"]]
        done = [join for join in joins if join["verified_ms"] is not None]
        if len(done) < len(joins):
            label += f" ({len(joins) - len(done)} of {len(joins)} unfinished)"
        seconds = [join["verified_ms"] / 1000 for join in done]
        shares = [100 * (rank + 1) / len(joins) for rank in range(len(done))]
        spread.step(sorted(seconds), shares, where="post", label=label)
        timeline.scatter([join["at_ms"] / 1000 - float(heal_seconds) for join in done], seconds, s=10)
    spread.set(xscale="log", xlabel="verified join (s)", ylabel="joins done (%)")
    spread.legend(loc="lower right", fontsize=8)
    timeline.set(yscale="log", xlabel="arrival, from the heal (s)", ylabel="verified join (s)")
    timeline.axvline(0, color="grey", linewidth=0.8)
    figure.savefig(out, dpi=90)


main(*sys.argv[1:])
