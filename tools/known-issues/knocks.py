"""A kicked user's knock on a fork takes the place of its kick, so that witnesses vouch for what it has backdated."""
import json
import time

from lib.federation import escape, in_room, require_alike
from lib.hostile import Hostile, event_id
from lib.members import Room
from lib.scenarios import CONTROL, require, run, set_up


def pages(server, room, token):
    events = []
    while (page := server.ok("the timeline", in_room(room, f"timeline?limit=500&from={token}")).json)["next"] != token:
        events, token = events + page["events"], page["next"]
    return json.dumps(events)


def knock_on_a_fork_gets_nothing_backdated_past_a_member():
    """A moderator is kicked while a member is down. Its server, which has another user, then sends a message, a redaction, a leave
    and a knock on a parent from before the kick. The member must neither show nor obey those. In the control the knock builds on the kick."""
    room, evil = Room(join_rule="public"), Hostile()
    member, admin = room.let_in(), room.admin
    with set_up():
        room.set_levels(users={evil.user: 50})
        join, auth = evil.become_member(admin, room.id)
        kicked, evil.user = evil.user, f"@other:{evil.name}"
        evil.become_member(admin, room.id)
        evil.user = kicked
        rules = admin.send(room.id, "m.room.join_rules", {"join_rule": "knock"}, state_key="")
        said = admin.say(room.id, "HONEST")
        room.settle()
        room.await_shown(member, said)
        tokens = {it: it.ok("the timeline", in_room(room.id, "timeline")).json["next"] for it in (admin, member)}
        member.kill()
        kick = admin.set_membership(room.id, kicked, "leave")
        room.settle()
        events = [evil.message(room.id, [said], auth, "BACKDATED")]
        events += [evil.event(room.id, "m.room.redaction", {"redacts": said}, [event_id(events[-1])], auth)]
        def add(membership, parents, cited):
            events.append(evil.event(room.id, "m.room.member", {"membership": membership}, parents, cited, state_key=kicked))
            return event_id(events[-1])
        if CONTROL:
            last = add("knock", [event_id(events[-1]), kick], [auth[0], rules, kick])
        else:
            left = add("leave", [event_id(events[-1])], auth)
            last = add("knock", [left], [auth[0], rules, left])
        require(evil.push(admin, events), "the events are not taken")
        require_alike(room.residents, room.id, last)
        for _ in range(30):
            admin.say(room.id, "x" * 40000)
        room.settle()
        last = admin.say(room.id)
        member.start()
        time.sleep(3)
        room.await_calm(member, 40)
        found = {}
        for server, token in tokens.items():
            event = server.ok("the message", in_room(room.id, f"events/{escape(said)}")).body
            found[str(server)] = {"shows": "BACKDATED" in pages(server, room.id, token), "erases": b"HONEST" not in event}
    require(not any(any(it.values()) for it in found.values()), f"what was backdated counts: {found}")


run([knock_on_a_fork_gets_nothing_backdated_past_a_member], seconds=120)
