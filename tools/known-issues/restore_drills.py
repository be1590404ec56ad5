"""Backups that are restored for practice."""
import shutil
import time

from lib.federation import require_alike
from lib.members import Links
from lib.operating import replicas
from lib.scenarios import CONTROL, FOLDER, must_hold, require, run, set_up


class Machine:
    """A disk with the data folder and its notes."""

    def __init__(self, label):
        self.disk = FOLDER / f"{label}-disk"
        self.disk.mkdir()

    def launch(self, server):
        server.use_folder(self.disk / "data")
        server.drop_flags("--set=age_notes")
        server.flags.append(f"--set=age_notes={self.disk / 'notes'}")
        server.launch_until_alive()


@must_hold
def folder_of_a_restore_drill_is_old_later():
    """A backup of A is restored on a spare machine that reaches nobody, and its loss is accepted there. The real A goes on, and then
    dies. The spare is started in its place. The replica must notice that old disk. In the control no loss was accepted in the drill."""
    links, group = Links(), replicas("AB")
    a, b = group
    with set_up():
        links.attach(*group)
        real, spare = Machine("real"), Machine("spare")
        real.launch(a), b.start(), a.require_ready()
        a.create()
        backup = a.backup()
        a.stop()
        hidden = real.disk.rename(FOLDER / "elsewhere")
        links.cut_off(a)
        a.use_folder(spare.disk / "data"), a.unpack(backup), spare.launch(a)
        CONTROL or a.do("accept-loss")
        a.stop()
        spare.disk.rename(FOLDER / "shelf"), hidden.rename(real.disk), links.heal()
        real.launch(a), a.require_ready()
        require_alike(group, own := b.create(), b.say(own))
        b.stop(), b.start()
        time.sleep(3)  # for B to hear of this run
        a.kill()
        shutil.rmtree(real.disk), (FOLDER / "shelf").rename(spare.disk)
        spare.launch(a), a.require_ready()
    require(a.status()["losses"], "the old disk passes for current")


run([folder_of_a_restore_drill_is_old_later])
