"""Joins that nobody can merge, or that have lost."""
import time

from lib.federation import Server, in_room, require_alike, start_all
from lib.hostile import Hostile, event_id
from lib.members import Links, Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, stated_limit, throughout


@must_hold
def member_catches_up_where_no_resident_may_send():
    """100 users join on one parent in a room where no resident's user may send messages, and it falls quiet. The member
    must come to the residents' state. In the control there are 40."""
    room, other = Room(), Hostile()
    member = room.let_in()
    with set_up():
        room.set_levels(events_default=50)
        room.admin.set_membership(room.id, f"@plain:{room.admin.name}", "join")
        room.admin.set_membership(room.id, room.admin.user, "leave")
        join, _ = other.become_member(room.admin, room.id)
        users = [f"@u{number}:{other.name}" for number in range(40 if CONTROL else 100)]
        joins = [other.event(room.id, "m.room.member", {"membership": "join"}, [join], other.join_auth[:-1], sender=user, state_key=user)
                 for user in users]
        require(other.push(room.admin, joins), "the joins are not taken")
        eventually(20, lambda: require(all(it.membership(room.id, users[-1]) == "join" for it in room.residents), "no joins"))

    def check():
        ours, theirs = (it.ok("the state", in_room(room.id, "state?inline=false")).json for it in (member, room.admin))
        require(ours["state_hash"] == theirs["state_hash"],
                f"the residents have {theirs['entries']} entries, and the member {ours['entries']}, with unmerged: {ours.get('unmerged')}")
    eventually(75, check)


@must_hold
def member_gets_an_ancient_branch_where_no_resident_may_send():
    """In such a room one user joins on an ancient parent. The member must come to the residents' state. In the
    control the parent lags as far, but is not ancient."""
    room, other = Room(flags=[] if CONTROL else ["--set=limits.ancient_entries=20"]), Hostile()
    member = room.let_in()

    def join_of(number, parents):
        user = f"@u{number}:{other.name}"
        return other.event(room.id, "m.room.member", {"membership": "join"}, parents, other.join_auth[:-1], sender=user, state_key=user)
    with set_up():
        room.set_levels(events_default=50)
        room.admin.set_membership(room.id, f"@plain:{room.admin.name}", "join")
        room.admin.set_membership(room.id, room.admin.user, "leave")
        join, _ = other.become_member(room.admin, room.id)
        line = [join_of(0, [join])]
        for number in range(1, 1100):
            line.append(join_of(number, [event_id(line[-1])]))
        for events in line, [join_of("late", [join])]:
            require(other.push(room.admin, events, patience=30), "the joins are not taken")
            require_alike(room.residents, room.id, event_id(events[-1]), patience=40)

    def check():
        ours, theirs = (it.ok("the state", in_room(room.id, "state?inline=false")).json for it in (member, room.admin))
        require(ours["state_hash"] == theirs["state_hash"],
                f"the residents have {theirs['entries']} entries, and the member {ours['entries']}, with stale: {ours['member']['stale']}")
    eventually(75, check)


def lose_together():
    """A bans C and closes the room, while two newcomers join through C. Then A and C are gone, and only E is left, which has
    no power. In the control A stays. Returns the room, E and the newcomers."""
    links, admin = Links(), Server("A")
    elder, contact, *newcomers = others = [Server(label, [admin]) for label in "ECBD"]
    links.attach(admin, *others)
    admin.start()
    start_all(others)
    with set_up():
        room, lobby = admin.create(), admin.create()
        for server in others:  # for their keys
            server.settle_in(lobby, [admin])
        for server in elder, contact:
            server.settle_in(room, [admin])
        require_alike(others, lobby, admin.say(lobby))
        links.separate([admin, elder], [contact, *newcomers])
        time.sleep(1)
        admin.set_membership(room, contact.user, "ban")
        require_alike([elder], room, admin.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key=""))
        for server in newcomers:
            server.settle_in(room, [contact])
        require_alike(newcomers, room, newcomers[1].say(room))
        time.sleep(5)  # for them to meet each other
    for server in [contact] if CONTROL else [contact, admin]:
        server.kill()
    links.heal()
    return room, elder, newcomers


@stated_limit
def newcomers_that_have_lost_together_do_not_claim_to_be_caught_up():
    """Their joins must be withdrawn, or at least they must stop saying that they have caught up."""
    room, _, newcomers = lose_together()

    def check():
        sure = [str(it) for it in newcomers if not it.call(in_room(room, "join")).json.get("withdrawn") and it.state(room).json.get("caught_up")]
        require(not sure, f"the joins of {sure} stand, with caught_up: true")
    eventually(75, lambda: throughout(5, check))


@must_hold
def newcomers_that_have_lost_together_learn_of_it():
    """Their joins must name E as refusing them."""
    room, elder, newcomers = lose_together()

    def check():
        standing = [str(it) for it in newcomers if elder.name not in str(it.call(in_room(room, "join")).json.get("refused_by"))]
        require(not standing, f"the joins of {standing} show no refusal")
    eventually(75, check)


run([member_catches_up_where_no_resident_may_send, member_gets_an_ancient_branch_where_no_resident_may_send,
     newcomers_that_have_lost_together_do_not_claim_to_be_caught_up, newcomers_that_have_lost_together_learn_of_it], seconds=200)
