"""Gaps beside a Matrix server that the operator has not chosen."""
import time

from lib.federation import API, BUSY, Server, escape, in_room, patiently
from lib.gaps import (
    Home,
    await_event,
    await_state,
    cross_by_hand,
    entries,
    make_gap,
    present,
    room_with_moderator,
    start_together,
)
from lib.hostile import Hostile, canonical, event_id
from lib.operating import Operated
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


def try_say(server, room, user=None):
    return server.call(in_room(room, "send"), {"sender": user or server.user, "type": "m.room.message", "content": {"body": "hello"}})


class Scene:
    """A room of A's, which an administrator, a moderator and a troll of Synapse's have joined."""

    @set_up()
    def __init__(self, has_staff=True):
        home, server = self.home, self.server = Home(), Server("A")
        start_together(home, server)
        self.room, self.token = server.create(), home.register("moderator")
        self.moderator, self.troll = f"@moderator:{home.name}", f"@troll:{home.name}"
        server.send(self.room, LEVELS, {"users": {home.user: 100, self.moderator: 50} if has_staff else {}}, state_key="")
        for token in home.token, self.token, home.register("troll"):
            home.join(self.room, server, token)
        await_state(server, self.room, home.tell(self.room))

    def ban(self):
        self.home.do(self.room, "ban", self.token, user_id=self.troll)

    def ban_and_remove_the_moderator(self):
        self.ban()
        self.home.do(self.room, "kick", user_id=self.moderator)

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
    must not lift the ban, also after a restart while Synapse is down. In the control there is no gap, and nothing is refused."""
    scene = Scene()
    if CONTROL:
        scene.ban_and_remove_the_moderator(), await_state(scene.server, scene.room, scene.home.tell(scene.room))
        return require((reply := try_say(scene.server, scene.room)).status == 200, f"a message gets {reply}")
    make_gap(scene.home, scene.room, [scene.server], scene.ban_and_remove_the_moderator)
    reply = try_say(scene.server, scene.room)
    names_demotion = lambda: b"takes a right away" in try_say(scene.server, scene.room).body
    require(reply.status not in BUSY or within(30, names_demotion), "A does not find the kick")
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


@must_hold
def message_behind_a_purged_gap_arrives_or_is_refused(has_staff=True):
    """While A is down, the room goes on and Synapse purges its history. In the control there is no gap."""
    scene = Scene(has_staff)
    CONTROL or make_gap(scene.home, scene.room, [scene.server])
    if (reply := try_say(scene.server, scene.room)).status not in BUSY:
        await_event(scene.home, reply.json["event_id"], 20)


def message_behind_a_plain_server_s_purged_gap_arrives_or_is_refused():
    """The same if none of Synapse's users has any power."""
    message_behind_a_purged_gap_arrives_or_is_refused(has_staff=False)


def require_refusal_for_purge(scene):
    eventually(30, lambda: require(b"has purged" in (reply := try_say(scene.server, scene.room)).body, f"a message gets {reply}"))


@must_hold
def refusal_behind_a_purged_gap_outlasts_a_restart_and_ends_with_the_gap():
    """A is refusing messages behind such a gap, and restarts while Synapse is down. Then the operator crosses the gap. In the control there is no restart."""
    scene = Scene()
    home, server, room = scene.home, scene.server, scene.room
    kept = make_gap(home, room, [server])
    require_refusal_for_purge(scene)
    if not CONTROL:
        home.stop(), server.kill(), server.start()
        require(b"has purged" in (reply := try_say(server, room)).body, f"after the restart, a message gets {reply}")
        home.start()
    cross_by_hand(server, room, home, kept)
    await_state(server, room, home.tell(room))
    await_event(home, server.say(room, patience=30), 60)


@must_hold
def purge_silences_nobody_for_good():
    """The same refusal ends when A's user demotes Synapse's. In the control the operator runs `accept-loss`."""
    scene = Scene()
    make_gap(scene.home, scene.room, [scene.server])
    require_refusal_for_purge(scene)
    scene.server.call(f"{API}/losses/accept", {}) if CONTROL else scene.server.send(scene.room, LEVELS, {"users": {}}, state_key="")
    require((reply := try_say(scene.server, scene.room)).status == 200, f"a message gets {reply}")


class Teller(Hostile):
    """A Matrix server whose `answers`, by a part of their paths, have the content type that Synapse requires."""

    def __init__(self):
        super().__init__()
        self.agent, self.answers = "Synapse/1", {}

    def _answer(self, path):
        fitting = [(200, {}, canonical(it)) for part, it in self.answers.items() if part in path]
        status, _, body = fitting[0] if fitting else super()._answer(path)
        return status, {"Content-Type": "application/json"}, body


@must_hold
def gap_that_a_plain_member_makes_stops_no_message():
    """A plain member has the administrator's Synapse build on an event whose ancestors nobody has. Synapse has purged nothing, so A's
    messages must be taken, and arrive. In the control that member only joins."""
    scene, other = Scene(), Teller()
    home, server, room = scene.home, scene.server, scene.room
    with set_up():
        join, auth = other.become_member(server, room)
        await_event(home, join)
        state, line = entries(server, room), []
        for depth in range(50, 54):
            line.append(other.event(room, "m.room.message", {}, [event_id(it) for it in line[-1:]] or [join], auth, depth=depth))
        if not CONTROL:
            other.answers = {"/get_missing_events/": {"events": line[2:3]}, "/v1/event/": {"pdus": line[1:2]},
                             "/state_ids/": {"pdu_ids": [*state.values()], "auth_chain_ids": []}, "/state/": {"pdus": line[1:2], "auth_chain": []}}
            require(within(60, lambda: other.push(home, line[3:]) and within(5, lambda: home.has(event_id(line[3])))), "Synapse does not take the event")
            other.answers, last = {}, home.tell(room)
            require(within(60, lambda: server.state(room, last).status == 409), "Synapse's message does not wait on A")
    throughout(20, lambda: require((reply := try_say(server, room)).status == 200, f"a message gets {reply}"))
    await_event(home, server.say(room), 60)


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
     message_behind_a_plain_server_s_purged_gap_arrives_or_is_refused, purge_silences_nobody_for_good,
     refusal_behind_a_purged_gap_outlasts_a_restart_and_ends_with_the_gap, gap_that_a_plain_member_makes_stops_no_message,
     purged_promotion_and_demotion_stop_a_message, message_behind_a_purged_gap_arrives_or_is_refused, demotion_behind_a_gap_silences_nobody_for_good], seconds=240)
