"""Members' events on their way to Synapse and to other residents: behind gaps, in long backlogs, and before a deletion."""
import json

from lib.clients import become_member
from lib.federation import (
    ACCOMPLICE,
    BUSY,
    Server,
    escape,
    in_room,
    patiently,
    start_all,
)
from lib.gaps import (
    Home,
    await_event,
    await_state,
    cross_by_hand,
    make_gap,
    start_together,
)
from lib.hand_made import HandMade
from lib.hostile import Hostile, event_id
from lib.operating import Operated, replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

LEVELS = "m.room.power_levels"


@must_hold
def member_s_message_behind_a_gap_lifts_no_ban():
    """While a member's witness and feeder are down, a moderator on Synapse bans a troll and is demoted, and Synapse purges that.
    The member's user speaks, and the witness then crosses that gap. In the control the moderator keeps its power."""
    home, witness = Home(), Operated("W")
    feeder, member = Operated("F", [witness]), Operated("M", [witness], [witness])
    with set_up():
        start_together(home, witness, feeder, member)
        moderator, troll = home.register("moderator"), f"@troll:{home.name}"
        users = {home.user: 100, f"@moderator:{home.name}": 50}
        witness.send(room := witness.create(), LEVELS, {"users": users}, state_key="")
        feeder.settle_in(room, [witness])
        become_member(member, room, feeder)
        for token in home.token, moderator, home.register("troll"):
            home.join(room, witness, token)
        await_state(witness, room, home.tell(room))
        await_event(home, member.say(room))
        kept = make_gap(home, room, [witness, feeder], lambda: (
            home.do(room, "ban", moderator, user_id=troll), CONTROL or home.send(room, LEVELS, {"users": {home.user: 100}}, "")))

    def require_ban_to_outlast(reply):
        if reply.status == 200:
            await_event(home, reply.json["event_id"], 60)
            home.tell(room)
            found = home.in_room(home.token, room, "GET", f"state/m.room.member/{escape(troll)}")["membership"]
            require(found == "ban", f"the banned user's membership on Synapse is {found}")
        return reply

    say = lambda: member.try_to_say(room, txn_id="once")
    if CONTROL:
        say()
        with set_up():
            cross_by_hand(witness, room, home, kept)
        return require(within(60, lambda: require_ban_to_outlast(say()).status == 200), "a harmless gap stops a message once it is crossed")
    reply = require_ban_to_outlast(say())
    require(reply.status in BUSY, f"behind the gap, the message gets {reply}")
    with set_up():
        cross_by_hand(witness, room, home, kept)
    require(within(60, lambda: require_ban_to_outlast(say()).status not in BUSY), "beyond the gap, the message is neither taken nor refused")


class Follower(Hostile):
    """A Matrix server that stores all that it is sent while it is up."""

    def __init__(self):
        super().__init__()
        self.agent, self.answer, self.is_up, self.stored = "Synapse/1", self._store_or_show, True, {}

    def _store_or_show(self, path, request):
        if self.is_up and "/v1/send/" in path:
            events = {event_id(it): it for it in json.loads(request)["pdus"]}
            self.stored |= events
            return {"pdus": {it: {} for it in events}}
        shown = self.is_up and "/v1/event/" in path and self.stored.get(path.rsplit("/", 1)[1].replace("%24", "$"))
        return shown and {"pdus": [shown]}

    def set_up(self, is_up):
        self.is_up = is_up
        self.stock_reply = (404, {}, b'{"errcode":"M_NOT_FOUND"}') if is_up else (502, {}, b"")


def require_backlog_to_arrive(count, fault):
    """The member is written by hand, since a real one takes minutes for so many messages."""
    servers, home, member = replicas("WR"), Follower(), Hostile(ACCOMPLICE)
    witness, gateway, sent = servers[0], Server("G"), []

    def deliver(count):
        events = []
        for _ in range(count):
            events.append(member.event(room, "m.room.message", {}, sent[-1:] or [join], auth, depth=10 + len(sent)))
            sent.append(event_id(events[-1]))
        reply = patiently(60, lambda: member.request(witness, "POST", in_room(room, "deliver"), {"events": events, "committed": 0}))
        require(reply.status == 200 and reply.json["saved"] == count, f"a delivery gets {reply}")
    with set_up():
        start_all([*servers, gateway])
        gateway.settle_in(room := witness.create(), [witness])
        member.answer = lambda path, _: "/v1/send/" in path and {"pdus": {}, "roomstate": True}
        home.set_up(True)
        last, home_auth = home.become_member(gateway, room)
        await_state(witness, room, last)
        gateway.kill()  # which would send it every server's events
        join, auth = member.become_member(witness, room)
        deliver(1)
        require(within(30, lambda: sent[0] in home.stored), "the Matrix server gets nothing")
        home.set_up(False)
        for _ in range(count // 50):
            deliver(50)
        fault(witness)
        home.set_up(True)
        home.push(witness, [home.message(room, sent[:1], home_auth)])
    require(within(90, lambda: sent[350] in home.stored), "the Matrix server does not get the backlog")
    require(not (lacking := sum(it not in home.stored for it in sent[:350])), f"the Matrix server lacks {lacking} of the first 350 messages")


@must_hold
def member_s_long_backlog_outlasts_its_witness_s_disk():
    """A Matrix server is down during 1,200 messages of a member's. The witness loses its folder, and is refilled by a replica. In the control it restarts."""
    require_backlog_to_arrive(1200, lambda it: (it.kill() if CONTROL else it.wipe(), it.start().do("accept-loss")))


@must_hold
def member_s_very_long_backlog_arrives():
    """The same with 4,400 messages, which are more than the witness lists, and with a restart. In the control there are 400."""
    require_backlog_to_arrive(400 if CONTROL else 4400, lambda it: (it.kill(), it.start()))


@must_hold
def witness_without_a_user_deletes_no_undelivered_event():
    """A witness has imported a room, and has no user there. While the other resident is down, it acknowledges a member's message. It must refuse
    an unforced deletion until that resident has the message. In the control that is up."""
    with set_up():
        files = HandMade().write()
        witness, other = Operated("W", data=files.imported), Server("R", keys=files.keys)
        member = Operated("M", [witness], [witness], keys=files.keys)
        start_all([witness, other, member])
        other.settle_in(room := files.id, [witness])
        require((join := member.join(room, [other])).reached("verified"), f"the member's join: {join}")
        CONTROL or other.kill()
        event = member.say(room)
    if not CONTROL:
        require(witness.command("delete-room", room).returncode, "the room is deleted with the only copy of an acknowledged message")
        other.start()
    require(within(60, lambda: witness.command("delete-room", room).returncode == 0), "the deletion is refused for good")
    require(other.call(in_room(room, f"events/{escape(event)}")).status == 200, "an acknowledged message is on no server")


run([member_s_message_behind_a_gap_lifts_no_ban, member_s_long_backlog_outlasts_its_witness_s_disk, member_s_very_long_backlog_arrives,
     witness_without_a_user_deletes_no_undelivered_event], seconds=400)
