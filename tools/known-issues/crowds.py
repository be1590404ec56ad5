"""Forks beside which the ban of a moderator undoes that moderator's own bans."""
from lib.federation import Server, in_room
from lib.hostile import Hostile, event_id
from lib.members import Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, throughout

VICTIM = "@victim:x.invalid"


def joins_on(other, room, parent, count):
    users = [f"@u{number}:{other.name}" for number in range(count)]
    return [other.event(room, "m.room.member", {"membership": "join"}, [parent], other.join_auth[:-1], sender=user, state_key=user)
            for user in users]


@must_hold
def ban_by_a_user_who_can_send_nothing_else_undoes_no_ban():
    """A moderator bans a user on one of 40 heads that nobody may merge. A member's user, who may neither speak nor set state, and
    does not outrank `users_default`, bans that moderator. The first ban must stay. In the control that user may set state."""
    room, other = Room(), Hostile()
    member = room.let_in()
    with set_up():
        room.set_levels(events_default=100, state_default=50 if CONTROL else 100, users_default=70,
                        users={member.user: 70, other.user: 60, VICTIM: 0})
        room.admin.set_membership(room.id, f"@plain:{room.admin.name}", "join")
        room.admin.set_membership(room.id, room.admin.user, "leave")
        join, auth = other.become_member(room.admin, room.id)
        joins = joins_on(other, room.id, join, 40)
        ban = other.event(room.id, "m.room.member", {"membership": "ban"}, [event_id(joins[0])], auth, state_key=VICTIM)
        require(other.push(room.admin, [*joins, ban]), "the events are not taken")
        eventually(90, lambda: require(len(member.state(room.id).json.get("heads", [])) == 40, "the member lacks heads"))
        require(member.membership(room.id, VICTIM) == "ban", "the member lacks the ban")
        member.set_membership(room.id, other.user, "ban")
        eventually(20, lambda: require(room.admin.membership(room.id, other.user) == "ban", "the moderator is not banned"))
    require(room.admin.membership(room.id, VICTIM) == "ban", "the first ban is undone")


@set_up()
def moderated_room():
    """Returns a resident, its room, a moderator's server, that one's join, and its ban of the victim."""
    admin, other = Server("A").start(), Hostile()
    room = admin.create()
    levels = admin.ok("an entry", in_room(room, "entry?type=m.room.power_levels&state_key=&inline=false")).json["event"]["content"]
    admin.send(room, "m.room.power_levels", levels | {"users": {other.user: 50}}, state_key="")
    join, auth = other.become_member(admin, room)
    ban = other.event(room, "m.room.member", {"membership": "ban"}, [join], auth, state_key=VICTIM)
    require(other.push(admin, [ban]), "the ban is not taken")
    eventually(10, lambda: require(admin.membership(room, VICTIM) == "ban", "the ban does not show"))
    return admin, room, other, join, auth


def require_that_banning_undoes_nothing(admin, room, moderator, events):
    with set_up():
        require(moderator.push(admin, events, patience=60), "the events are not taken")
        eventually(30, lambda: admin.state_hash(room, event_id(events[-1])))
        require(admin.membership(room, VICTIM) == "ban", "the first ban is gone too early")
        admin.set_membership(room, moderator.user, "ban")
    throughout(3, lambda: require(admin.membership(room, VICTIM) == "ban", "the first ban is undone"))


@must_hold
def ban_of_a_moderator_in_a_large_crowd_undoes_no_ban():
    """A resident has 6,000 forward extremities that lack a moderator's ban. Its admin bans that moderator. The first ban
    must stay. In the control there are 4,000."""
    admin, room, other, join, _ = moderated_room()
    require_that_banning_undoes_nothing(admin, room, other, joins_on(other, room, join, 4000 if CONTROL else 6000))


run([ban_by_a_user_who_can_send_nothing_else_undoes_no_ban, ban_of_a_moderator_in_a_large_crowd_undoes_no_ban], seconds=200)
