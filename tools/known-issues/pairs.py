"""Both of a pair lose a ban, and one ends the other's wait. In the controls both are restored, and both have noted the ban."""
import io
import shutil
import tarfile
import time

from lib.federation import API, Network, Server, escape, in_room, require_alike, start_all
from lib.scenarios import CONTROL, FOLDER, require, run, set_up, throughout, within


class Pair:
    """A and B are replicas with a user each in C's room. X is in it too, and never hears of its ban."""

    @set_up()
    def __init__(self):
        self.both = self.a, self.b = Server("A"), Server("B")
        self.owner, self.banned, self.network, self.notes = Server("C"), Server("X"), Network(), FOLDER / "notes of B"
        self.notes.mkdir()
        self.b.flags.append(f"--set=age_notes={self.notes}")
        for server in self.both:
            server.name_as("replica", self.both)
        everybody = [*self.both, self.owner, self.banned]
        self.network.attach(*everybody)
        start_all(everybody)
        self.room = self.owner.create()
        for server in self.a, self.banned:
            server.settle_in(self.room, [self.owner])
        require_alike(everybody, self.room, self.owner.say(self.room))
        self.b.set_membership(self.room, self.b.user, "join")
        require_alike(everybody, self.room, self.b.say(self.room))
        time.sleep(2)
        self.backups = [server.ok("a backup", f"{API}/backup").body for server in self.both]
        self.network.cut_off(self.banned)
        time.sleep(0.5)

    @set_up()
    def ban(self, seen_by):
        require_alike(seen_by, self.room, self.owner.set_membership(self.room, self.banned.user, "ban"))
        time.sleep(1)
        self.owner.kill()

    def restore(self):
        for server, archive in zip(self.both, self.backups):
            server.wipe()
            tarfile.open(fileobj=io.BytesIO(archive)).extractall(server.data)

    def lose_notes_of_b(self):
        if not CONTROL:
            shutil.rmtree(self.notes)
            self.notes.mkdir()

    def require_that_a_waits(self):
        """A has the note of the ban."""
        self.network.heal()
        for server in self.both:
            server.launch()
        began = time.monotonic()

        def check():
            state = self.a.state(self.room)
            if state.status == 200 and state.json["caught_up"] and self.a.membership(self.room, self.banned.user) == "join":
                seconds, secret = time.monotonic() - began, escape(self.a.say(self.room, "secret"))
                has_read = within(10, lambda: b"secret" in self.banned.call(in_room(self.room, f"events/{secret}")).body)
                require(False, f"after {seconds:.0f} s A gives the banned user as joined, with caught_up: true. X reads on: {has_read}")
        throughout(25, check)
        require(self.a.call("/health").status == 200, "A is not running")


def one_replica_missed_the_ban():
    pair = Pair()
    if not CONTROL:
        pair.b.kill()
    pair.ban(seen_by=pair.both if CONTROL else [pair.a])
    pair.restore()
    pair.require_that_a_waits()


def one_replica_lost_its_note():
    pair = Pair()
    pair.ban(seen_by=pair.both)
    pair.restore()
    pair.lose_notes_of_b()
    pair.require_that_a_waits()


def one_replica_is_emptied():
    """Both notes are intact. In the control B is restored too."""
    pair = Pair()
    pair.ban(seen_by=pair.both)
    pair.restore()
    if not CONTROL:
        shutil.rmtree(pair.b.data)
    pair.require_that_a_waits()


run([one_replica_is_emptied, one_replica_missed_the_ban, one_replica_lost_its_note], seconds=110)
