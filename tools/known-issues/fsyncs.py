"""How many fsyncs in a row a newcomer waits for. Each takes long here, so that those side by side overlap."""
import os
import time

from lib.federation import in_room
from lib.members import Room
from lib.scenarios import (
    CONTROL,
    FOLDER,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
)

SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}
static int slowly(long call, int file) {
    double began = now();
    usleep(100000);
    int result = syscall(call, file), log = open(getenv("FSYNC_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log, "%f %f\n", began, now());
    close(log);
    return result;
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""


@set_up()
def launch_on_slow_disk(server, log):
    (FOLDER / "slow.c").write_text(SOURCE)
    done = execute("gcc", "-w", "-shared", "-fPIC", "-o", FOLDER / "slow.so", FOLDER / "slow.c")
    require(done.returncode == 0, f"gcc says {done.stderr[-300:]}")
    with open(server.log, "ab") as out:
        server.process = spawn([program("roomstate"), "serve", *server.flags], stdout=out, stderr=out,
                               env=os.environ | {"LD_PRELOAD": str(FOLDER / "slow.so"), "FSYNC_LOG": str(log)})
    server.require_ready()


def in_a_row(log, since, until):
    """The longest chain of fsyncs in that time of which each begins after the one before has ended."""
    count, free_at = 0, since
    for began, ended in sorted((tuple(map(float, line.split())) for line in log.read_text().splitlines()), key=lambda it: it[1]):
        if free_at <= began and ended <= until:
            count, free_at = count + 1, ended
    return count


def counts_of_newcomer(room):
    server, counts = room.newcomer(), {}
    log = FOLDER / f"{server}-fsyncs"
    launch_on_slow_disk(server, log)
    time.sleep(4)  # for the start's own commits
    began = time.monotonic()
    join = server.join(room.id, room.others, hangs_up=True)
    counts["join"] = in_a_row(log, began, time.monotonic())
    with set_up():
        require(join.reached("verified"), f"the join: {join}")
    server.say(room.id, txn_id="first")
    counts["first message"] = in_a_row(log, began, time.monotonic())
    room.await_calm(server)
    time.sleep(4)
    began = time.monotonic()
    for _ in range(20):
        server.ok("the timeline", in_room(room.id, "timeline?limit=10"))
    counts["20 reads"] = in_a_row(log, began, time.monotonic())
    return counts


@must_hold
def newcomer_waits_for_few_fsyncs():
    """A join needs two commits, and each commit two fsyncs in a row. Commits in the background can only add to a count,
    so the least of three newcomers' is taken. The control allows twice as many."""
    room = Room()
    limits = {"join": 4, "first message": 12, "20 reads": 0}
    counts = [counts_of_newcomer(room) for _ in range(3)]
    least = {name: min(it[name] for it in counts) for name in limits}
    require(all(least[name] <= limit * (2 if CONTROL else 1) for name, limit in limits.items()), f"fsyncs in a row: {counts}")
    return counts


run(light=[newcomer_waits_for_few_fsyncs], seconds=120)
