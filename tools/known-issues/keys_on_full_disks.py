"""The copy of the signing key in the notes, when their disk is full."""
import ctypes
import os
import shutil

from lib.operating import Operated
from lib.scenarios import CONTROL, FOLDER, execute, must_hold, require, run, set_up


@set_up()
def small_disk():
    """A file system that only this scenario sees."""
    new_mount_namespace = 0x20000
    require(not ctypes.CDLL(None).unshare(new_mount_namespace), "no mounts of its own")
    (disk := FOLDER / "disk").mkdir()
    for words in ["--make-rprivate", "/"], ["-t", "tmpfs", "-o", "size=32m,nr_inodes=200", "disk", disk]:
        require(execute("mount", *words).returncode == 0, "no small file system")
    return disk


def fill(disk):
    (disk / "filler").write_bytes(bytes(os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize))


def on_default_settings(label, data):
    server = Operated(label)
    at = server.flags.index("--signing-key")
    del server.flags[at:at + 2]
    server.use_folder(data)
    server.key = data / "signing.key"
    return server


@must_hold
def full_disk_of_the_notes_costs_no_signing_key():
    """On default settings the data folder is a volume of its own, and the disk around it is full for a while. The key is changed meanwhile.
    Later a backup is restored. The server must not go back to the retired key. In the control that disk has room."""
    with set_up():
        (data := (disk := small_disk()) / "data").mkdir()
        require(execute("mount", "-t", "tmpfs", "-o", "size=32m", "volume", data).returncode == 0, "no volume")
        server = on_default_settings("A", data).start()
        room = server.create()
        CONTROL or fill(disk)
        server.change_key()
        server.set_flag("--keys", shutil.move(data / "keys.json", FOLDER))
        secret = server.key.read_text().split()[2]
        server.stop()
        server.launch()
        is_running = server.gets_ready(30)
        (disk / "filler").unlink(missing_ok=True)
        is_running or server.start()
        server.say(room)
        archive = server.backup()
        server.stop()
        for words in ["find", data, "-mindepth", "1", "-delete"], ["tar", "-xf", archive, "-C", data]:
            require(execute(*words).returncode == 0, "the restore fails")
        server.launch_until_alive()
    require(secret in server.key.read_text(), "the new signing key is on no disk, and the server runs with the retired one")


run([full_disk_of_the_notes_costs_no_signing_key])
