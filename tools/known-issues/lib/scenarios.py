"""Runs a file's scenarios side by side, each in a process and a network namespace of its own.

    FILE [SCENARIO]... [--control]

A scenario is a function. It holds if it returns, and what it returns is printed. With --control the attack or fault
is switched off, which shows that the scenario can hold. $ROOMSTATE_BIN is the folder of the programs
(target/debug), and KEEP=1 keeps each scenario's logs and disks.
"""
import argparse
import contextlib
import fcntl
import os
import queue
import random
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SEED = int(os.environ.get("SEED") or random.randrange(10**9))
CONTROL = "--control" in sys.argv
PROGRAMS = Path(os.environ.get("ROOMSTATE_BIN", "target/debug")).resolve()
FOLDER = Path(os.environ["SCENARIO_FOLDER"]) if "SCENARIO_FOLDER" in os.environ else None  # set only inside a scenario
HOLDS, FAILS, NO_SET_UP = "holds", "FAILS", "SET-UP FAILED"
_processes = []


def finish(holds, figure):
    print(f"{figure} (seed {SEED})")
    sys.exit(0 if holds else 1)


class Broken(Exception):
    """The property does not hold."""


class SetUpFailed(Exception):
    """The scenario never got to its question. That is a failure too."""


def require(holds, complaint):
    if not holds:
        raise Broken(complaint)


@contextlib.contextmanager
def set_up():
    """Marks a block or a function as preparation, so that a failure in it is not blamed on the attack."""
    try:
        yield
    except Broken as broken:
        raise SetUpFailed(*broken.args) from None


def within(seconds, test):
    """Polls until `test` gives something true, and returns that, or its last answer."""
    deadline = time.monotonic() + seconds
    while not (answer := test()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return answer


def eventually(seconds, check):
    """Repeats `check` until it raises nothing."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return check()
        except Broken as broken:
            require(time.monotonic() < deadline, f"after {seconds} s, {broken}")
        time.sleep(0.2)


def throughout(seconds, check):
    """Repeats `check`, which must never raise."""
    deadline = time.monotonic() + seconds
    check()
    while time.monotonic() < deadline:
        time.sleep(0.5)
        check()


class Background(threading.Thread):
    """Work beside the scenario. `result` waits for it, and raises what it raised."""

    def __init__(self, work, *args):
        super().__init__(daemon=True)
        self.work, self.value, self.error = lambda: work(*args), None, None
        self.start()

    def run(self):
        try:
            self.value = self.work()
        except Exception as error:
            self.error = error

    def result(self):
        self.join()
        if self.error:
            raise self.error
        return self.value


def spawn(command, **options):
    """Starts a process that ends with the scenario."""
    _processes.append(process := subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, **options))
    return process


def execute(*command, **options):
    process = spawn(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors="replace", **options)
    output = process.communicate()
    return subprocess.CompletedProcess(command, process.returncode, *output)


def program(name):
    if not (PROGRAMS / name).exists():
        raise SetUpFailed(f"{name} is not built: run cargo build --workspace --bins")
    return PROGRAMS / name


def run(light=(), busy=(), seconds=150):
    """First all the `light` scenarios at once. Then the `busy` ones, which load or time the processor, on cores
    of their own. Each has `seconds`."""
    named = {scenario.__name__.replace("_", "-"): scenario for scenario in (*light, *busy)}
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__, epilog="Scenarios: " + " ".join(named))
    parser.add_argument("scenario", nargs="*", help="by default, all")
    parser.add_argument("--control", action="store_true", help="switch the attack or fault off")
    chosen = parser.parse_args().scenario or list(named)
    if unknown := set(chosen) - set(named):
        parser.error(f"no scenario {unknown.pop()}; there are: {' '.join(named)}")
    if FOLDER:
        _play(named[chosen[0]])

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    cores = sorted(os.sched_getaffinity(0))
    first, second = ([name for name in chosen if named[name] in group] for group in (light, busy))
    shares = max(1, min(len(second), len(cores) // 2))
    failed = _side_by_side(first, [cores] * len(first), seconds)
    failed += _side_by_side(second, [cores[n::shares] for n in range(shares)], seconds)
    figure = f"{len(chosen) - len(failed)} of {len(chosen)} hold" + " as controls" * CONTROL
    finish(not failed, f"{figure}: {' '.join(failed)}" if failed else figure)


def _side_by_side(names, places, seconds):
    """Runs each scenario on the next free set of cores. Returns the names of those that fail."""
    free, pool = queue.SimpleQueue(), ThreadPoolExecutor(len(places) or 1)
    for cores in places:
        free.put(cores)

    def holds(name):
        cores, began = free.get(), time.monotonic()
        try:
            verdict, why = _isolate(name, cores, seconds)
        finally:
            free.put(cores)
        print(f"{name:26} {verdict} ({time.monotonic() - began:.0f} s){': ' * bool(why)}{why}\n", end="", flush=True)
        return verdict == HOLDS

    try:
        return [name for name, held in zip(names, pool.map(holds, names)) if not held]
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        for process in _processes:
            process.terminate()


def _isolate(name, cores, seconds):
    """Returns the verdict and its reason."""
    folder = Path(tempfile.mkdtemp(prefix=f"known-issue-{name}-"))
    command = ["taskset", "-c", ",".join(map(str, cores)), "unshare", "-n" if os.geteuid() == 0 else "-rn",
               sys.executable, "-B", sys.argv[0], name, *["--control"] * CONTROL]
    with open(folder / "scenario.log", "w") as log:
        process = spawn(command, stdout=log, stderr=log, start_new_session=True,
                        env=os.environ | {"SCENARIO_FOLDER": str(folder), "SEED": str(SEED)})
    try:
        process.wait(seconds)
        if (folder / "verdict").exists():
            verdict, why = (folder / "verdict").read_text().split("\n", 1)
        else:
            verdict, why = NO_SET_UP, (folder / "scenario.log").read_text()[-300:]
    except subprocess.TimeoutExpired:
        verdict, why = FAILS, f"no end within {seconds:.0f} s"
        process.terminate()
        within(5, lambda: process.poll() is not None)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)  # the session was made above: only the scenario's descendants are in it
    if os.environ.get("KEEP"):
        why += f" [{folder}]"
    else:
        shutil.rmtree(folder, ignore_errors=True)
    return verdict, " ".join(why.split())


def _play(scenario):
    """The inside of a scenario's process. It does not return."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        try:
            _enter_namespace()
            verdict, why = HOLDS, scenario() or ""
        except Broken as broken:
            verdict, why = FAILS, broken
        except SetUpFailed as failed:
            verdict, why = NO_SET_UP, failed
        except Exception as error:
            place = traceback.extract_tb(error.__traceback__)[-1]
            verdict, why = NO_SET_UP, f"{error!r} at {Path(place.filename).name}:{place.lineno}"
            traceback.print_exc()
        (FOLDER / "verdict").write_text(f"{verdict}\n{why}")
    finally:
        for process in _processes:
            process.kill()
            process.wait()
        os._exit(0)  # without waiting for an attacker's threads


def _enter_namespace():
    set_interface_flags, up = 0x8914, 1
    with socket.socket() as handle:
        fcntl.ioctl(handle, set_interface_flags, struct.pack("16sH22x", b"lo", up))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
