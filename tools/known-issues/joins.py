"""Joins that cross a removal, and joins that nobody can merge."""
import time

from lib.federation import Server, in_room, require_alike, start_all
from lib.hostile import Hostile
from lib.members import Links, Room
from lib.scenarios import CONTROL, eventually, require, run, set_up


def member_catches_up_where_no_resident_may_send():
    """40 users join on one parent in a room where no resident's user may send messages, and it falls quiet. The member
    must come to the residents' state. In the control the users may send."""
    room, other = Room(), Hostile()
    member = room.let_in()
    with set_up():
        room.set_levels(events_default=0 if CONTROL else 50)
        room.admin.set_membership(room.id, f"@plain:{room.admin.name}", "join")
        room.admin.set_membership(room.id, room.admin.user, "leave")
        join, _ = other.become_member(room.admin, room.id)
        users = [f"@u{number}:{other.name}" for number in range(40)]
        joins = [other.event(room.id, "m.room.member", {"membership": "join"}, [join], other.join_auth[:-1], sender=user, state_key=user)
                 for user in users]
        require(other.push(room.admin, joins), "the joins are not taken")
        eventually(20, lambda: require(all(it.membership(room.id, users[-1]) == "join" for it in room.residents), "no joins"))

    def check():
        ours, theirs = (it.ok("the state", in_room(room.id, "state?inline=false")).json for it in (member, room.admin))
        require(ours["state_hash"] == theirs["state_hash"],
                f"the residents have {theirs['entries']} entries, and the member {ours['entries']}, with unmerged: {ours.get('unmerged')}")
    eventually(45, check)


def server_learns_that_its_second_join_has_lost():
    """B has left a room. In a partition it joins again through C, while A closes the room and sends 1,100 messages. Within two
    minutes of the heal B must withdraw its join. In the control A sends none."""
    links, closer = Links(), Server("A")
    late, contact = Server("B", [closer]), Server("C", [closer])
    links.attach(closer, late, contact)
    closer.start()
    start_all([late, contact])
    with set_up():
        contact.settle_in(room := closer.create(), [closer])
        late.settle_in(room, [contact])
        require_alike([closer, contact], room, late.set_membership(room, late.user, "leave"))
        links.separate([closer], [late, contact])
        time.sleep(1)
        closer.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        for _ in range(0 if CONTROL else 1100):
            closer.say(room)
        late.settle_in(room, [contact])
        late.say(room)
    links.heal()

    def check():
        require(late.call(in_room(room, "join")).json.get("withdrawn"),
                f"C has the user as {contact.membership(room, late.user)}, and B as joined, with caught_up: {late.state(room).json.get('caught_up')}")
    eventually(120, check)


run([member_catches_up_where_no_resident_may_send, server_learns_that_its_second_join_has_lost], seconds=200)
