"""What a move as events leaves behind: the earlier folder, and the names of users."""
import shutil

from lib.clients import Person
from lib.federation import patiently
from lib.operating import Operated
from lib.scenarios import CONTROL, FOLDER, must_hold, require, run, set_up


def ban_on(server, folder, room, user):
    server.use_folder(folder)
    server.launch_until_alive(), server.do("accept-loss"), server.require_ready()
    server.set_membership(room, user, "ban")
    server.stop()


def require_ban_or_loss(server, folder, room, user):
    server.use_folder(folder)
    server.launch_until_alive()
    if server.gets_ready(10) and not server.status()["losses"]:
        require(server.membership(room, user) == "ban", "an earlier folder passes for current, and lacks an acknowledged ban")


@must_hold
def moved_folder_is_old_once_the_operator_has_gone_back():
    """A server is moved as events. The operator goes back to the old folder, accepts that loss, and a ban is acknowledged there.
    A later start on the moved folder must be a known loss. In the control the folder was copied."""
    with set_up():
        room, old = (server := Operated("A").start()).create(), server.data
        folder, done = server.export_all()
        server.stop()
        require(done.returncode == server.import_all(folder).returncode == 0, "the move fails")
        new = shutil.copytree(old, FOLDER / "copy") if CONTROL else server.data
        ban_on(server, new, room, "@first:spam.invalid")
        ban_on(server, old, room, user := "@second:spam.invalid")
    require_ban_or_loss(server, new, room, user)


@must_hold
def folder_from_before_a_move_is_old_after_a_trial_start():
    """The moved folder is tried on other ports while the old server still runs. Then it takes over, and acknowledges a ban.
    A later start on the old folder must be a known loss. In the control there is no trial."""
    with set_up():
        server, trial = Operated("A").start(), Operated("T")
        room, old = server.create(), server.data
        trial.set_flag("--name", server.name), trial.set_flag("--signing-key", server.key)
        folder, done = server.export_all()
        require(done.returncode == trial.import_all(folder).returncode == 0, "the move fails")
        CONTROL or trial.start().stop()
        server.stop()
        ban_on(server, trial.data, room, user := "@spam:spam.invalid")
    require_ban_or_loss(server, old, room, user)


@must_hold
def move_gives_no_stranger_the_power_of_a_name():
    """Ada is made an admin of a public room that she has yet to join. Her server is moved as events. Whoever then registers her name
    must not get that power. In the control she has joined."""
    with set_up():
        server = Operated("A", clients=True).start()
        ada, bob = Person(server, "ada"), Person(server, "bob")
        bob.set_level(room := bob.create(), ada, 100)
        CONTROL and ada.join(room)
        folder, done = server.export_all()
        server.stop()
        require(done.returncode == server.import_all(folder).returncode == 0, "the move fails")
        server.start()
    if patiently(10, (stranger := Person(server, "ada", register=False)).try_to_register).status == 200:
        patiently(10, lambda: stranger.ask_in(room, "POST", "join", {}))
        ban = patiently(10, lambda: stranger.ask_in(room, "POST", "ban", {"user_id": "@cy:other.invalid"}))
        require(ban.status != 200, "a new account with Ada's name bans with her power")


run([
    moved_folder_is_old_once_the_operator_has_gone_back,
    folder_from_before_a_move_is_old_after_a_trial_start,
    move_gives_no_stranger_the_power_of_a_name,
], seconds=240)
