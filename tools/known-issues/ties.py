"""A folder has notes of its age under two names, and the stale ones win."""
import shutil
import time

from lib.federation import API, Server
from lib.scenarios import CONTROL, FOLDER, require, run, set_up, within


def stop(server):
    server.process.terminate()
    server.process.wait()


def later_note_is_kept():
    server, disk, copy = Server("A"), FOLDER / "disk", FOLDER / "copy"
    usual, flag = server.data, server.flags.index("--data") + 1
    with set_up():
        server.flags[flag] = disk
        room = server.start().create()
        stop(server)
        shutil.copytree(disk, copy)
        disk.rename(usual)
        server.flags[flag] = usual
        said = server.start().say(room)
        stop(server)
        shutil.rmtree(usual)
        copy.rename(usual if CONTROL else disk)
        if not CONTROL:
            usual.symlink_to(disk)
        server.launch()
        require(within(20, lambda: server.call("/health").status == 200), "it does not start")
    time.sleep(2)
    require(server.call(f"{API}/status").json["losses"], f"no loss is named, and an acknowledged event gets {server.state(room, said)}")


run([later_note_is_kept])
