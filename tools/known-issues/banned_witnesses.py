"""What a member passes on to a witness that has been banned."""
import time

from lib.members import Front, Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


@must_hold
def member_passes_no_parents_on_to_a_banned_witness():
    """One of a member's witnesses is banned. In a partition the member then answers its feeder's message, and the other side bans that feeder.
    After the heal the member passes the message on, but not to the banned witness. In the control that one is not banned."""
    room, bodies = Room("F G"), []
    (feeder, _), (_, near, banned) = room.others, room.witnesses
    with set_up():
        member = room.newcomer(["--set=witnesses.threshold=1"])
        Front(room.links, member, banned).meddle = lambda _, body, __: bodies.append(body)
        room.let_in(member)
        CONTROL or room.await_shown(member, room.admin.set_membership(room.id, banned.user, "ban"))
        room.links.cut_off(member, feeder, near)
        time.sleep(1)
        for server in near, feeder:
            room.admin.set_membership(room.id, server.user, "ban")
        room.await_shown(member, feeder.say(room.id, "for members only"), 60)
        room.await_shown(member, event := member.say(room.id, patience=30))
        near.kill()
        room.links.heal()
    require(within(120, lambda: room.admin.state(room.id, event).status == 200), "the room lacks the acknowledged message")
    throughout(3, lambda: require(CONTROL or not any(b"for members only" in it for it in bodies), "the banned witness is sent another server's message"))


run([member_passes_no_parents_on_to_a_banned_witness], seconds=300)
