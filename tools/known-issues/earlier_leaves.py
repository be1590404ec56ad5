"""A member that passes on a vanished ban, in a room whose users come and go."""
import time

from lib.federation import in_room, require_alike
from lib.joins import user_of
from lib.members import Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


@must_hold
def earlier_leave_keeps_no_vanished_ban_from_a_witness():
    """A second user of each witness has joined and left. Later a member, whose threshold is one, moves to a ban that only its feeder and one
    witness have. Both vanish. After a restart the member must follow the other witnesses. In the control those users have stayed."""
    room = Room("F G")
    member, feeder = room.newcomer(["--threshold=1"]), room.others[0]
    with set_up():
        require_alike(room.residents, room.id, room.set_levels(users={feeder.user: 50}))
        room.let_in(member)
        for witness in room.witnesses:
            for membership in ["join"] if CONTROL else ["join", "leave"]:
                witness.set_membership(room.id, guest := user_of(witness, "guest"), membership, sender=guest)
        time.sleep(3)
        room.settle()
        room.await_shown(member, room.admin.say(room.id))
        room.links.cut_off(member, feeder, room.witnesses[1])
        time.sleep(1)
        feeder.set_membership(room.id, troll := "@troll:elsewhere.example", "ban")
        eventually(40, lambda: require(member.membership(room.id, troll) == "ban", "the member lacks the ban"))
        time.sleep(10)
        for server in feeder, room.witnesses[1], member:
            server.kill()
        member.start()
        room.links.heal()
        event = room.admin.say(room.id)
    is_shown = within(60, lambda: event.encode() in member.call(in_room(room.id, "timeline?limit=50")).body)
    require(is_shown, f"after 60 s the member lacks a new message: {room.standing(member)}")


run([earlier_leave_keeps_no_vanished_ban_from_a_witness])
