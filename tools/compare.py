#!/usr/bin/env python3
"""Measures the build in the current folder, and prints a few lines that suit any commit since 2778e93.

To compare two commits, run the same command in a checkout of each, in turn, on a quiet machine.

    tools/compare.py count-merges        before the build: has servers log their large merges
    tools/compare.py storm ARGUMENTS     of `roomstate-lab storm`
    tools/compare.py bench ARGUMENTS     of `roomstate-lab bench`
    tools/compare.py prepare ROOM        imports and proves what `roomstate-lab generate --out ROOM` wrote
    tools/compare.py resident ROOM       a restart, old states and memory, on one core
    tools/compare.py history ROOM        checking the `history` certificate on one thread and on eight
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

SERVER, LAB = (str(Path("target/release", name).resolve()) for name in ("roomstate", "roomstate-lab"))
# The heal of a tenth of the full room has 8,000 conflicted events.
LARGE_MERGE = 4096
API = "127.0.0.1:18448"


def count_merges():
    """A large merge counts if it starts afresh. One that is shifted from a kept merge does not."""
    file = Path("crates/resolve/src/history/reuse.rs")
    result = "                (merge, parents, resolved)\n"
    before, after = file.read_text().rsplit(result, 1)
    assert before.endswith("Merge::new(self, &parents);\n")
    note = f'if merge.size() >= {LARGE_MERGE} {{ eprintln!("a large merge was counted"); }}\n'
    file.write_text(before + note + result + after)


def lab(*arguments):
    done = subprocess.run([LAB, *arguments, "--json"], capture_output=True, text=True)
    if dropped := done.stderr.count("Too many open files"):
        print("SPOILT: the proxy ran out of file descriptors", dropped, "times")
    if done.returncode != 0:
        print("exit", done.returncode, done.stderr[-200:])
    return [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]


def brief(value):
    return "never" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def storm(*arguments):
    with tempfile.TemporaryDirectory() as out:
        *figures, total = lab("storm", *arguments, "--out", out, "--logs")
        logs = [log.read_text(errors="replace") for log in Path(out).glob("server-*.log")]
    merges = sum(log.count("a large merge was counted") for log in logs)
    keys = ["joins", "wrong", "unfinished", "verified_p50_ms", "verified_p99_ms"]
    print("storm", *(f"{key}={brief(total[key])}" for key in keys), f"large_merges={merges}")
    for it in figures:
        if re.search("memory|CPU|merged both|^a user's join is ack", it.get("figure", "")) and it["count"]:
            print(" ", it["figure"][:34], "/".join(brief(it[key]) for key in ("p50", "p99", "worst")))


def bench(*arguments):
    rows = {}
    for it in lab("bench", *arguments):
        if it.get("right") is False:
            print("WRONG", it)
        elif "figure" in it and re.search("(: p99|time each|under 50 ms|: events a second)$", it["figure"]):
            value = it["value"] * (1000 if it["unit"] == "s" else 1)
            label = re.sub(r"^[^,:]*[,:] | a second| time each| with p99 under 50 ms", "", it["figure"])
            rows.setdefault(re.split("[,:]", it["figure"])[0], []).append(f"{label}={brief(value)}".replace(" ", ""))
    for name, values in rows.items():
        print(name[:30], *values)


def manifest(room):
    return json.loads(Path(room, "manifest.json").read_text())


def prepare(room):
    events, keys = f"{room}/events.jsonl", ["--keys", f"{room}/keys.json"]
    importing = subprocess.Popen([SERVER, "import", events, *keys, "--data", "imported"])
    notes = ["--notes", f"{room}/notes.jsonl", "--out", "certificate"]
    subprocess.run([SERVER, "prove", events, *keys, *notes, "--after", *manifest(room)["heads"]], check=True)
    assert importing.wait() == 0


def peak_mib(process):
    """It leaves out the program's own pages, as `roomstate-lab bench` does."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    peak, program = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) for name in ("VmHWM", "RssFile"))
    return (peak - program) // 1024


def get(path):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{API}{path}") as answer:
        return answer.read()


def old_events(room, count):
    draw = random.Random(1)
    with open(f"{room}/events.jsonl", "rb") as events:
        size = os.fstat(events.fileno()).st_size
        for _ in range(count):
            events.seek(draw.randrange(size - 100_000))
            events.readline()
            yield json.loads(events.readline())["prev_events"][0]


def resident(room):
    """It asks about 300 old states, or as many as are answered in 40 s."""
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree("imported", f"{folder}/data")
        for file in Path(folder).rglob("*.db"):
            subprocess.run(["sync", file], check=True)
        command = ["taskset", "-c", str(max(os.sched_getaffinity(0))), SERVER, "serve", "--name", "bench.invalid"]
        command += ["--listen", "127.0.0.1:0", "--api-listen", API, "--keys", os.path.abspath(f"{room}/keys.json")]
        began = time.monotonic()
        server = subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL)
        try:
            while True:
                assert server.poll() is None, "the server has exited"
                try:
                    get("/ready")
                    break
                except OSError:
                    time.sleep(0.02)
            ready, memory, times = time.monotonic() - began, [peak_mib(server)], []
            time.sleep(8)
            memory.append(peak_mib(server))
            for event in old_events(room, 300):
                began = time.monotonic()
                answer = json.loads(get(f"/_roomstate/v1/rooms/{manifest(room)['room_id']}/state/{event}"))
                times.append(time.monotonic() - began)
                assert answer["certificate"]
                if sum(times) > 40:
                    break
            memory.append(peak_mib(server))
        finally:
            server.kill()
            server.wait()
    p50, p99 = (sorted(times)[-(-len(times) * percent // 100) - 1] * 1000 for percent in (50, 99))
    print(f"resident ready_s={ready:.2f} old_ms={p50:.0f}/{p99:.0f} of {len(times)} peak_mib={memory}")


def history(room):
    command = [SERVER, "verify", "certificate", "--keys", f"{room}/keys.json", "--after", *manifest(room)["heads"]]
    for threads in ["1", "8"]:
        began = time.monotonic()
        process = subprocess.Popen(command + ["--threads", threads], stdout=subprocess.DEVNULL)
        _, status, used = os.wait4(process.pid, 0)
        assert status == 0, "the certificate was refused"
        times = f"wall_s={time.monotonic() - began:.1f} cpu_s={used.ru_utime + used.ru_stime:.1f}"
        size = os.path.getsize("certificate") // 10**6
        print(f"history threads={threads} {times} mib={used.ru_maxrss // 1024} mb={size}")


if __name__ == "__main__":
    commands = {it.__name__.replace("_", "-"): it for it in (count_merges, storm, bench, prepare, resident, history)}
    if len(sys.argv) < 2 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
