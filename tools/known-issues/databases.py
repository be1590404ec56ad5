"""Damage to a Synapse's database that the offline commands pass over. See README.md."""
import contextlib
import json
import sqlite3

from lib.scenarios import CONTROL, FOLDER, execute, program, require, run, set_up


def audit_misses_no_lost_current_state():
    """A joined room's current state is gone, and so is the row which says that a local user is in it."""
    with set_up():
        done = execute(program("roomstate-lab"), "gaps", "--database", 1, "--scale", 0.0005, "--gaps", 0, "--out", FOLDER)
        require(done.returncode == 0, f"gaps exits {done.returncode}: {done.stderr[-160:]}")
    file = FOLDER / "homeserver.db"
    with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as database:
        for table in ["current_state_events"] + ["local_current_membership"] * (not CONTROL):
            database.execute(f"DELETE FROM {table}")
    findings = map(json.loads, execute(program("roomstate"), "audit", file, "--json").stdout.splitlines())
    require(any("current_state_events" in it.get("missing_rows", {}) for it in findings), "audit names no missing rows")


run(light=[audit_misses_no_lost_current_state])
