"""Members on machines that are too small for a heal."""
import json
import os

from lib.scenarios import CONTROL, FOLDER, program, require, run, spawn, within


def members_keep_up_with_a_heal_on_too_few_cores():
    """A storm of 40 servers, with a partition and faults, shares one core. No timeline may lack a message, and messages must reach
    the members within ten seconds. The control is calm, and has all cores."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores if CONTROL else {max(cores)})
    sizes = ["--residents=12", "--newcomers=60", "--room-scale=0.01", "--duration=30", "--patience=45", "--until=verified", "--seed=1"]
    with open(report := FOLDER / "storm.out", "wb") as out:
        storm = spawn([program("roomstate-lab"), "storm", *sizes, "--data", FOLDER, *["--calm"] * CONTROL], stdout=out, stderr=out)
    require(within(280, lambda: storm.poll() is not None), "the storm does not end")
    lines = report.read_text().splitlines()
    require(summary := next((json.loads(it) for it in lines if it.startswith("{")), None), f"the storm has no result: {lines[-1:]}")
    require(not summary["undelivered"], f"the timelines lack {summary['undelivered']} messages")
    require((slowest := summary["delivery_p99_ms"]) and slowest < 10_000, f"messages take up to {slowest} ms")


run(busy=[members_keep_up_with_a_heal_on_too_few_cores], seconds=320)
