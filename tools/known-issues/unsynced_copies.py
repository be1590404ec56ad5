"""An event that comes a second time, while the disk has yet to sync its first copy."""
import os
import shutil
import time

from lib.clients import put_back
from lib.federation import Server, escape, in_room
from lib.hostile import MATRIX, Hostile, event_id, new_key, now_ms, public
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
    within,
)

SOURCE = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int once_released(long call, int file) {
    while (!access(getenv("IS_STALLED"), F_OK)) usleep(10000);
    return syscall(call, file);
}
int fsync(int file) { return once_released(SYS_fsync, file); }
int fdatasync(int file) { return once_released(SYS_fdatasync, file); }
"""


@set_up()
def start_on_stalling_disk(server):
    """No fsync ends while the returned file exists."""
    (FOLDER / "stall.c").write_text(SOURCE)
    done = execute("gcc", "-w", "-shared", "-fPIC", "-o", FOLDER / "stall.so", FOLDER / "stall.c")
    require(done.returncode == 0, f"gcc says {done.stderr[-300:]}")
    with open(server.log, "ab") as out:
        server.process = spawn([program("roomstate"), "serve", *server.flags], stdout=out, stderr=out,
                               env=os.environ | {"LD_PRELOAD": str(FOLDER / "stall.so"), "IS_STALLED": str(FOLDER / "is-stalled")})
    server.require_ready()
    return FOLDER / "is-stalled"


@must_hold
def retry_of_a_parked_event_is_acknowledged_only_once_it_is_durable():
    """A server of the room sends an event whose key is not to be had yet. The disk stalls, that server sends it again, and then the power
    fails. If either transaction was acknowledged, the event must enter the room once its key comes. In the control the disk does not stall."""
    with set_up():
        is_stalled, other = start_on_stalling_disk(server := Server("A")), Hostile()
        join, auth = other.become_member(server, room := server.create())
        old, other.key_id, other.key = (other.key_id, other.key), "ed25519:b", new_key()
        event, new = other.message(room, [join], auth), {other.key_id: {"key": public(other.key)}}
        (other.key_id, other.key), other.shown = old, None
        time.sleep(4)  # for the commits that follow a join
        CONTROL or (is_stalled.touch(), shutil.copytree(server.data, FOLDER / f"old-{server}"))
    answers = []

    def send(number):
        reply = other.request(server, "PUT", f"{MATRIX}/v1/send/try-{number}", {"origin": other.name, "origin_server_ts": now_ms(), "pdus": [event]})
        answers.append(reply.status == 200 and b"error" not in reply.body)
    for number in range(2):
        Background(send, number).join(4)
    with set_up():
        require(not CONTROL or any(answers), "the event is not parked")
        # Nothing has been synced since the copy, so a power cut may leave just that.
        server.kill() if CONTROL else put_back(server)
        other.shown, other.other_keys = other.key, new
        server.start()
    is_there = lambda: server.call(in_room(room, f"events/{escape(event_id(event))}")).status == 200
    require(not any(answers) or within(20, is_there), "a transaction was acknowledged before any fsync, and its event is gone")


run([retry_of_a_parked_event_is_acknowledged_only_once_it_is_durable], seconds=90)
