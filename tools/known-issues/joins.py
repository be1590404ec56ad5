"""Joins that nobody can merge."""
from lib.federation import in_room
from lib.hostile import Hostile
from lib.members import Room
from lib.scenarios import CONTROL, eventually, require, run, set_up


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


run([member_catches_up_where_no_resident_may_send], seconds=200)
