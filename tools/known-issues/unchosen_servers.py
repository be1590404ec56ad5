"""Gaps beside a Matrix server that the operator has not chosen."""
import time

from lib.federation import API, BUSY, Server, escape, in_room, patiently
from lib.gaps import (
    Home,
    await_event,
    await_state,
    make_gap,
    present,
    room_with_moderator,
    start_together,
)
from lib.hostile import Hostile, event_id
from lib.operating import Operated
from lib.scenarios import CONTROL, must_hold, require, run, set_up, stated_limit, within

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


def try_say(server, room, user=None):
    return server.call(in_room(room, "send"), {"sender": user or server.user, "type": "m.room.message", "content": {"body": "hello"}})


class Scene:
    """A room of A's, which an administrator, a moderator and a troll of Synapse's have joined."""

    @set_up()
    def __init__(self):
        home, server = self.home, self.server = Home(), Server("A")
        start_together(home, server)
        self.room, self.token = server.create(), home.register("moderator")
        self.moderator, self.troll = f"@moderator:{home.name}", f"@troll:{home.name}"
        server.send(self.room, LEVELS, {"users": {home.user: 100, self.moderator: 50}}, state_key="")
        for token in home.token, self.token, home.register("troll"):
            home.join(self.room, server, token)
        await_state(server, self.room, home.tell(self.room))

    def ban(self):
        self.home.do(self.room, "ban", self.token, user_id=self.troll)

    def ban_and_remove_the_moderator(self):
        self.ban()
        CONTROL or self.home.do(self.room, "kick", user_id=self.moderator)

    def require_ban_to_outlast(self, reply):
        if reply.status in BUSY:
            return require(b"assume.from" in reply.body, f"the refusal names no cure: {reply}")
        await_event(self.home, reply.json["event_id"], 60)
        self.home.tell(self.room)
        found = self.home.in_room(self.home.token, self.room, "GET", f"state/{MEMBER}/{escape(self.troll)}")["membership"]
        require(found == "ban", f"the banned user's membership on Synapse is {found}")


@must_hold
def purged_removal_of_a_moderator_stops_a_message():
    """While A is down, a moderator bans a troll and is kicked, and Synapse purges that. No event that A gets cites the kick. A message
    must not lift the ban, also after a restart while Synapse is down. In the control the moderator stays, and nothing is refused."""
    scene = Scene()
    make_gap(scene.home, scene.room, [scene.server], scene.ban_and_remove_the_moderator)
    reply = try_say(scene.server, scene.room)
    if CONTROL:
        return require(reply.status == 200, f"a harmless gap stops a message: {reply}")
    scene.require_ban_to_outlast(reply)
    with set_up():
        scene.home.stop(), scene.server.kill(), scene.server.start()
    reply = try_say(scene.server, scene.room)
    reply.status in BUSY or scene.home.start()
    scene.require_ban_to_outlast(reply)


@must_hold
def purged_promotion_and_demotion_stop_a_message():
    """The same in a room without moderators, where one is promoted and demoted within the gap. In the control there is no gap."""
    scene = Scene()
    set_level = lambda level: scene.home.send(scene.room, LEVELS, {"users": {scene.home.user: 100, scene.moderator: level}}, "")
    meanwhile = lambda: (set_level(50), scene.ban(), set_level(0))
    with set_up():
        await_state(scene.server, scene.room, set_level(0))
        await_state(scene.server, scene.room, meanwhile()[-1]) if CONTROL else make_gap(scene.home, scene.room, [scene.server], meanwhile)
    scene.require_ban_to_outlast(try_say(scene.server, scene.room))


@stated_limit
def message_behind_a_purged_gap_arrives_or_is_refused():
    """While A is down, the room goes on and Synapse purges its history. No source is named. In the control there is no gap."""
    scene = Scene()
    CONTROL or make_gap(scene.home, scene.room, [scene.server])
    if (reply := try_say(scene.server, scene.room)).status not in BUSY:
        await_event(scene.home, reply.json["event_id"], 20)


@must_hold
def resident_that_an_unchosen_synapse_has_removed_acknowledges_no_message():
    """A's only user is kicked while A is down, and the room goes on. A message must be refused, or arrive. In the control nobody is kicked."""
    scene = Scene()
    home, server, room = scene.home, scene.server, scene.room
    with set_up():
        server.set_membership(room, guest := f"@guest:{server.name}", "join")
        await_event(home, server.set_membership(room, server.user, "leave"))
        server.kill()
        home.tell(room)
        CONTROL or home.do(room, "kick", user_id=guest)
        home.tell(room)
        home.stop()  # which empties its queue, as a long outage does
        home.start(), server.start()
    if (reply := try_say(server, room, guest)).status == 200:
        within(15, lambda: home.has(reply.json["event_id"]))
        shown = home.in_room(home.token, room, "GET", "messages?dir=b")["chunk"]
        require(reply.json["event_id"] in [it["event_id"] for it in shown], "A has acknowledged a message that nobody sees")


@must_hold
def resident_that_is_removed_behind_a_gap_acknowledges_nothing_although_it_hears_another():
    """While A and the resident B are down, Synapse's administrator kicks A's only user, and Synapse purges that. Once A is refused and
    has heard B, a message must be refused or arrive. In the control nobody is kicked."""
    scene, other = Scene(), Server("B")
    home, server, room = scene.home, scene.server, scene.room
    status = lambda: server.ok("the status", f"{API}/status").json["rooms"][0]
    with set_up():
        other.start().settle_in(room, [server])
        server.set_membership(room, guest := f"@guest:{server.name}", "join")
        await_event(home, left := server.set_membership(room, server.user, "leave"))
        await_state(other, room, left)
        require(within(30, lambda: (status()["detail"] or {}).get("undelivered") == []), "Synapse has not shown all")
        server.kill()
        make_gap(home, room, [other], lambda: CONTROL or home.do(room, "kick", user_id=guest))
        server.start()
        claim = lambda: str(present(server, room).json.get("heard"))
        require(within(60, lambda: other.name in claim()), "A does not hear B")
        require(CONTROL or within(60, lambda: status()["refused_by"]), "Synapse does not refuse A")
    if (reply := try_say(server, room, guest)).status not in BUSY:
        is_shown = lambda: reply.json["event_id"] in [it["event_id"] for it in home.in_room(home.token, room, "GET", "messages?dir=b")["chunk"]]
        require(within(40, is_shown), "A has acknowledged a message that nobody on Synapse sees")


@must_hold
def demotion_behind_a_gap_silences_nobody_for_good():
    """A server sends power levels with an unknown parent. That stops nothing while its user lacks the power for them. With that power it
    stops neither its own demotion, nor anything after `accept-loss`. In the control it sends messages."""
    with set_up():
        room, auth = room_with_moderator(server := Server("A").start(), other := Hostile())

    def attack():
        lost = event_id(other.message(room, auth[:1], auth, str(time.time())))
        levels = other.event(room, LEVELS, {"users": {other.user: 50}}, [lost], auth, state_key="", depth=50)
        other.push(server, [other.message(room, [lost], auth) if CONTROL else levels])

    def require_voice(when):
        require((reply := patiently(10, lambda: try_say(server, room))).status == 200, f"{when}, a message gets {reply}")
    attack()
    server.send(room, LEVELS, {"users": {}}, state_key="")
    attack(), require_voice("once that user is demoted")
    server.send(room, LEVELS, {"users": {other.user: 100}}, state_key="")
    server.call(f"{API}/losses/accept", {})
    attack(), require_voice("after accept-loss")


@must_hold
def restart_after_an_administrator_has_vanished_needs_no_operator():
    """An administrator's server sends power levels, and vanishes before it has handed over their parent. A goes on after a while, and
    must also do so after a restart. In the control that event is a message."""
    with set_up():
        room, auth = room_with_moderator(server := Operated("A").start(), other := Hostile())
        lost = event_id(other.message(room, auth[:1], auth))
        levels = other.event(room, "m.room.power_levels", {"users": {other.user: 50}}, [lost], auth, state_key="", depth=50)
        other.stock_reply = 502, {}, b""
        other.push(server, [other.message(room, [lost], auth) if CONTROL else levels])
        server.say(room, patience=50)
        server.restart()
    server.say(room, patience=45)


@must_hold
def dismissed_signer_silences_nobody_again():
    """A moderator's server sends power levels with an unknown parent, and the operator runs `accept-loss`. It then hands over that
    parent, and sends such levels again. A must go on. In the control it keeps the first parent back."""
    def attack():
        lost = other.message(room, auth[:1], auth, str(time.time()))
        other.push(server, [levels := other.event(room, "m.room.power_levels", {"users": {other.user: 50}}, [event_id(lost)], auth, state_key="")])
        return lost, levels
    with set_up():
        room, auth = room_with_moderator(server := Operated("A").start(), other := Hostile())
        lost, levels = attack()
        server.do("accept-loss"), server.say(room)
        if not CONTROL:
            other.push(server, [lost]), await_state(server, room, event_id(levels))
    attack()
    server.say(room, patience=15)


run([resident_that_is_removed_behind_a_gap_acknowledges_nothing_although_it_hears_another,
     dismissed_signer_silences_nobody_again, restart_after_an_administrator_has_vanished_needs_no_operator,
     purged_removal_of_a_moderator_stops_a_message, resident_that_an_unchosen_synapse_has_removed_acknowledges_no_message,
     purged_promotion_and_demotion_stop_a_message, message_behind_a_purged_gap_arrives_or_is_refused, demotion_behind_a_gap_silences_nobody_for_good], seconds=240)
