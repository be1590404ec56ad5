"""A late membership of the kicked user hides its kick."""
import time

from lib.federation import Server, restart_all
from lib.hostile import Hostile, canonical, event_id, now_ms
from lib.scenarios import CONTROL, require, run, set_up, throughout, within


class Scene:
    """A closed room on A. A hostile server has two joined users."""

    @set_up()
    def __init__(self):
        self.server, self.evil = Server("A").start(), Hostile()
        server, evil = self.server, self.evil
        self.room, self.second, self.third = server.create(), f"@second:{evil.name}", f"@third:{evil.name}"
        self.join, (self.levels, _) = evil.become_member(server, self.room)
        self.as_newcomer = evil.join_auth[:-1]
        self.joined = self.change(self.second, "join", self.join, self.as_newcomer)
        self.rules = server.send(self.room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")

    def member(self, user, membership, parent, auth, sender=None, **fields):
        return self.evil.event(self.room, "m.room.member", {"membership": membership}, [parent], auth, state_key=user, sender=sender or user, **fields)

    def deliver(self, event):
        is_taken = lambda: self.server.state(self.room, event_id(event)).status == 200
        require(self.evil.push(self.server, [event]) and within(10, is_taken), f"{event['content']} is not taken")
        return event_id(event)

    def change(self, *args, **fields):
        return self.deliver(self.member(*args, **fields))

    def message(self, *parents):
        return self.evil.message(self.room, parents, [self.levels, self.join])

    def reads(self):
        return b"SECRET" in self.evil.read(self.server, self.room, [self.secret])

    def shut_out(self):
        self.secret = self.server.say(self.room, "SECRET")
        require(not self.reads(), "the removal has not shut it out")

    def wake(self, *withheld):
        require(self.server.post(list(map(canonical, withheld))), "the parent is not taken")
        time.sleep(1)
        self.server.say(self.room)

    def require_shut_out(self):
        def check():
            if self.reads():
                users = {user.split(":")[0]: self.server.membership(self.room, user) for user in (self.evil.user, self.second, self.third)}
                require(False, f"it reads a message from after its removal: {users}")
        throughout(5, check)
        restart_all([self.server])
        throughout(3, check)


def kick_outlasts(with_leave):
    """The second user leaves. The first leaves events waiting for its own change of profile, which cites the public rule and
    forks from before that leave. It is kicked, and somebody else delivers the change. In the control it is banned instead."""
    it = Scene()
    with set_up():
        joined = it.change(it.second, "join", it.rules, it.as_newcomer, origin_server_ts=now_ms() + 2000)
        it.change(it.second, "leave", joined, [it.levels, it.joined])
        parent = it.member(it.evil.user, "join", joined, it.as_newcomer)
        time.sleep(0.1)  # so that the leave is the later of the two
        leave = it.member(it.evil.user, "leave", event_id(parent), [it.levels, event_id(parent)])
        require(it.evil.push(it.server, [leave if with_leave else it.message(event_id(parent))]), "nothing waits")
        require(it.server.membership(it.room, it.second) == "leave", "the second user has not left")
        it.server.set_membership(it.room, it.evil.user, "ban" if CONTROL else "leave")
        it.shut_out()
        it.wake(parent)
    it.require_shut_out()


def kick_outlasts_a_withheld_join():
    """The kicked user is joined again."""
    kick_outlasts(with_leave=False)


def kick_outlasts_a_withheld_join_and_a_leave():
    """The kicked user's leave takes the place of the kick, and the second user's revived join counts."""
    kick_outlasts(with_leave=True)


run([kick_outlasts_a_withheld_join, kick_outlasts_a_withheld_join_and_a_leave], seconds=60)
