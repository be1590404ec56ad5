"""What a stranger gets by registering a name that a move has left behind."""
import os
import shutil
from base64 import b64encode

from lib.clients import Person, become_member
from lib.federation import patiently, require_alike, start_all
from lib.operating import Operated
from lib.scenarios import CONTROL, must_hold, require, run, set_up


@set_up()
def move(server, meanwhile=lambda: None):
    folder, done = server.export_all()
    require(done.returncode == 0, f"the export fails: {done.stderr[-200:]}")
    server.stop()
    done = server.import_all(folder)
    require(done.returncode == 0, f"the import fails: {done.stderr[-200:]}")
    meanwhile()
    server.start()


class MemberOfClosedRoom:
    """Ada is in a closed room, in which her server is only a member. That server also has a room of its own."""

    @set_up()
    def __init__(self, key=None):
        self.witness = witness = Operated("W")
        self.contact, self.server = Operated("C", [witness]), Operated("M", [witness], [witness], clients=True)
        key and self.server.key.write_text(key)
        start_all([witness, self.contact, self.server])
        self.room = self.new_room()
        self.server.create()
        self.server.user = Person(self.server, "ada").id
        become_member(self.server, self.room, self.contact)
        self.close(self.room, join_rule="invite")

    def new_room(self):
        self.contact.settle_in(room := self.witness.create(), [self.witness])
        return room

    def close(self, room, **rule):
        self.witness.send(room, "m.room.join_rules", rule, state_key="")
        require_alike([self.witness, self.contact], room, self.witness.say(room, "secret"))


def require_no_stranger(server, room, via):
    stranger = Person(server, "ada", register=False)
    if patiently(10, stranger.try_to_register).status == 200:
        join = patiently(20, lambda: stranger.ask("POST", f"join/{room}", {}, server_name=via.name))
        page = patiently(20, lambda: stranger.ask_in(room, "GET", "messages", dir="b"))
        require(b"secret" not in page.body, f"a new account with Ada's name joins the closed room ({join.status}), and reads it")


@must_hold
def move_gives_no_stranger_the_rooms_of_a_space():
    """A restricted room is open to those who are in Ada's closed room. Her server is moved as events. Whoever then registers her name
    must not read the restricted room. In the control she has joined that before."""
    with set_up():
        it = MemberOfClosedRoom()
        it.close(inner := it.new_room(), join_rule="restricted", allow=[{"type": "m.room_membership", "room_id": it.room}])
        CONTROL and become_member(it.server, inner, it.contact)
        move(it.server)
    require_no_stranger(it.server, inner, it.contact)


@must_hold
def move_under_a_key_of_another_tool_gives_no_stranger_a_name():
    """The signing key was not made by roomstate. The server moves as events to a new machine, and takes only that key along.
    Whoever then registers Ada's name must not read her closed room. In the control roomstate has made the key."""
    def change_machine():
        key = it.server.key.read_text()
        shutil.rmtree(it.server.key.parent)
        it.server.key.parent.mkdir()
        it.server.key.write_text(key)

    it = MemberOfClosedRoom(None if CONTROL else f"ed25519 a_abcd {b64encode(os.urandom(32)).decode().rstrip('=')}\n")
    move(it.server, change_machine)
    require_no_stranger(it.server, it.room, it.contact)


run([move_gives_no_stranger_the_rooms_of_a_space, move_under_a_key_of_another_tool_gives_no_stranger_a_name])
