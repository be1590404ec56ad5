"""Ways in which a late event lets a removed server read on."""
import time

from lib.federation import Server, restart_all
from lib.hostile import KEPT_BY_REDACTION, Hostile, canonical, event_id, now_ms
from lib.scenarios import (
    CONTROL,
    must_hold,
    require,
    run,
    set_up,
    stated_limit,
    throughout,
    within,
)

AUTHORISER = "join_authorised_via_users_server"
KEPT_BY_REDACTION["m.room.member"].append(AUTHORISER)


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


def outlasts_demotion(remove, **fields):
    """A moderator removes the server, and is demoted later. Then a message wakes that the server had left waiting. In the control the moderator keeps its power."""
    it = Scene()
    with set_up():
        server, room, moderator = it.server, it.room, f"@moderator:{it.server.name}"
        it.change(it.second, "leave", it.rules, [it.levels, it.joined])
        server.set_membership(room, moderator, "invite")
        server.set_membership(room, moderator, "join")
        parent = it.message(server.send(room, "m.room.power_levels", {"users": {moderator: 50}}, state_key=""))
        it.evil.push(server, [it.message(event_id(parent))])
        remove(it, moderator)
        server.send(room, "m.room.power_levels", {"users": {moderator: 60 if CONTROL else 0}}, state_key="", **fields)
        it.shut_out()
        it.wake(parent)
    it.require_shut_out()


@must_hold
def ban_outlasts_its_moderator_s_demotion():
    """The moderator bans the server's only user."""
    outlasts_demotion(lambda it, moderator: it.server.set_membership(it.room, it.evil.user, "ban", sender=moderator))


def deny(it, moderator):
    it.server.send(it.room, "m.room.server_acl", {"allow": ["*"], "deny": [it.evil.host]}, state_key="", sender=moderator)


@must_hold
def acl_outlasts_its_moderator_s_demotion():
    """The moderator denies the server."""
    outlasts_demotion(deny)


@stated_limit
def acl_outlasts_a_demotion_that_renews_nothing():
    """The same, but nobody sends the ACL again, as after a demotion on Synapse."""
    outlasts_demotion(deny, renew_bans=False)


@must_hold
def kick_outlasts_its_moderator_s_demotion():
    """The moderator kicks that user. Only bans and ACLs are sent again after a demotion."""
    outlasts_demotion(lambda it, moderator: it.server.set_membership(it.room, it.evil.user, "leave", sender=moderator))


@must_hold
def withheld_invite_lets_nobody_in_after_a_ban():
    """The second user invites a third before it leaves, and that invite is the withheld parent of a message. It comes after the ban, and the
    third user joins. In the control the withheld parent is a message."""
    it = Scene()
    with set_up():
        parent = it.message(it.rules) if CONTROL else it.member(it.third, "invite", it.rules, [it.levels, it.joined, it.rules], sender=it.second)
        time.sleep(0.1)  # so that the leave is the later of the two
        it.change(it.second, "leave", it.rules, [it.levels, it.joined])
        it.evil.push(it.server, [it.message(event_id(parent))])
        it.server.set_membership(it.room, it.evil.user, "ban")
        require(it.server.membership(it.room, it.third) is None, "the invite shows")
        it.shut_out()
        it.wake(parent)
    banned, it.evil.user = it.evil.user, it.third
    it.evil.try_join(it.server, it.room)
    it.evil.user = banned
    it.require_shut_out()


@must_hold
def join_in_a_crowd_does_not_come_back_after_a_ban():
    """A third user is invited, joins and leaves on one of many branches, which the ban does not merge. A late message undoes that leave.
    In the control there are no other branches."""
    it = Scene()
    with set_up():
        left = it.change(it.second, "leave", it.rules, [it.levels, it.joined])
        base = it.change(it.third, "invite", left, [it.levels, it.join, it.rules], sender=it.evil.user)
        it.server.say(it.room)
        crowd = lambda: CONTROL or it.evil.push(it.server, [it.evil.message(it.room, [base], [it.levels, it.join], str(n)) for n in range(60)])
        crowd()
        joined = it.change(it.third, "join", base, it.as_newcomer, origin_server_ts=now_ms() + 2000)
        gone = it.change(it.third, "leave", joined, [it.levels, base], origin_server_ts=now_ms() + 10)
        it.deliver(it.message(gone))
        parent = it.message(joined)
        it.evil.push(it.server, [it.message(event_id(parent), gone)])
        crowd()
        require(it.server.membership(it.room, it.third) == "leave", "the third user has not left")
        it.server.set_membership(it.room, it.evil.user, "ban")
        it.shut_out()
        it.wake(parent)
    it.require_shut_out()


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


@must_hold
def kick_outlasts_a_withheld_join():
    """The kicked user is joined again."""
    kick_outlasts(with_leave=False)


@must_hold
def kick_outlasts_a_withheld_join_and_a_leave():
    """The kicked user's leave takes the place of the kick, and the second user's revived join counts."""
    kick_outlasts(with_leave=True)


@stated_limit
def kick_outlasts_a_withheld_join_in_a_restricted_room():
    """The first user leaves a message waiting for its own change of profile, which the second authorises before it leaves.
    It is kicked, and somebody else delivers the change. In the control it is banned instead."""
    it = Scene()
    with set_up():
        allow = [{"type": "m.room_membership", "room_id": it.server.create("invite")}]
        rules = it.server.send(it.room, "m.room.join_rules", {"join_rule": "restricted", "allow": allow}, state_key="")
        content = {"membership": "join", AUTHORISER: it.second}
        parent = it.evil.event(it.room, "m.room.member", content, [rules], [it.levels, rules, it.join, it.joined], state_key=it.evil.user)
        time.sleep(0.1)  # so that the leave is the later of the two
        it.change(it.second, "leave", rules, [it.levels, it.joined])
        require(it.evil.push(it.server, [it.message(event_id(parent))]), "nothing waits")
        it.server.set_membership(it.room, it.evil.user, "ban" if CONTROL else "leave")
        it.shut_out()
        it.wake(parent)
    it.require_shut_out()


run([acl_outlasts_a_demotion_that_renews_nothing, kick_outlasts_a_withheld_join_in_a_restricted_room,
     ban_outlasts_its_moderator_s_demotion, acl_outlasts_its_moderator_s_demotion, withheld_invite_lets_nobody_in_after_a_ban,
     kick_outlasts_its_moderator_s_demotion,
     join_in_a_crowd_does_not_come_back_after_a_ban, kick_outlasts_a_withheld_join, kick_outlasts_a_withheld_join_and_a_leave], seconds=120)
