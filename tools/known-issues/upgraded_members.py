"""What a member has stored under the earlier program."""
import time

from lib.federation import escape, in_room
from lib.members import Room
from lib.operating import Upgraded
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up


class Resident(Upgraded):
    """It begins with the last version whose frames a member of f13052e7 can read."""

    earlier = "ROOMSTATE_E11930F4_BIN"


def upgrade(server):
    server.kill()
    server.is_upgraded = True
    return server.start()


@must_hold
def upgraded_member_hides_a_stored_message_that_evades_a_ban():
    """A member of f13052e7 gets a message, and after a heal the ban which it evades. The residents hide it. Once the member is upgraded,
    it must too, before and after the residents' upgrade. In the control it is upgraded first."""
    room = Room("F G", resident=Resident)
    troll, member = room.others[1], Upgraded("M")
    shows = lambda server: b"evasion" in server.ok("the timeline", in_room(room.id, "timeline?limit=50")).body
    with set_up():
        member.name_as("witness", room.witnesses)
        room.links.attach(member)
        member.is_upgraded = CONTROL
        room.let_in(member)
        room.settle()
        room.links.cut_off(room.admin)
        time.sleep(1)
        ban = room.admin.set_membership(room.id, troll.user, "ban")
        room.await_shown(member, said := troll.say(room.id, "evasion"))
        room.links.heal()
        room.admin.post([troll.ok("an event", in_room(room.id, f"events/{escape(said)}")).body])
        room.await_shown(member, ban, 60)
        room.await_shown(member, room.admin.say(room.id))
        require(not any(map(shows, room.witnesses)), "a resident shows it")
        room.await_calm(upgrade(member))
        room.await_shown(member, room.admin.say(room.id))
    eventually(20, lambda: require(not shows(member), "a new reader of the upgraded member's timeline gets the message"))
    with set_up():
        for resident in room.residents:
            upgrade(resident)
        room.await_shown(member, room.admin.say(room.id, patience=30), 60)
    require(not shows(member), "once the residents are upgraded too, a new reader of the member's timeline gets the message")


run([upgraded_member_hides_a_stored_message_that_evades_a_ban])
