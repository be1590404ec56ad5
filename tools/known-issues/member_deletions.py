"""Unforced deletions on a member server."""
import time

from lib.clients import become_member
from lib.federation import require_alike, start_all
from lib.operating import Operated
from lib.scenarios import CONTROL, eventually, run, set_up


def room_with_a_member():
    witness = Operated("W")
    c, member = Operated("C", [witness]), Operated("M", [witness], [witness])
    start_all([witness, c, member])
    witness.settle_in(room := c.create(), [c])
    become_member(member, room, c)
    require_alike([witness, c], room, c.say(room))
    time.sleep(2)  # for them to meet each other
    return witness, c, member, room


def member_deletes_a_room_that_its_witness_has_left():
    """A member's message is on both residents. Its witness's user leaves. The member's deletion destroys nothing, and must pass.
    In the control that user stays."""
    with set_up():
        witness, c, member, room = room_with_a_member()
        require_alike([witness, c], room, member.say(room))
        CONTROL or witness.set_membership(room, witness.user, "leave")
        time.sleep(1)
    eventually(30, lambda: member.do("delete-room", room))


run([member_deletes_a_room_that_its_witness_has_left])
