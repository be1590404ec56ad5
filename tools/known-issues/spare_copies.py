"""What a member passes on of a branch that has vanished."""
import time

from lib.federation import in_room, require_alike
from lib.joins import files_with
from lib.members import Room
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
)


@must_hold
def member_passes_nothing_on_to_a_banned_witness():
    """Beyond a partition a witness's only user is banned. A message and another ban follow, and their holders vanish. The member,
    whose threshold is one, then reaches the banned server first, and must not send it that message.
    In the control there is no second ban."""
    room = Room("F G", "invite")
    member, feeder, banned, words = room.newcomer(["--threshold=1"]), room.others[0], room.witnesses[2], "said after the ban"
    with set_up():
        require_alike(room.residents, room.id, room.set_levels(users={feeder.user: 50}))
        room.let_in(member)
        room.links.cut_off(member, feeder, room.witnesses[1])
        time.sleep(1)
        feeder.set_membership(room.id, banned.user, "ban")
        room.await_shown(member, feeder.say(room.id, words))
        if not CONTROL:
            feeder.set_membership(room.id, troll := "@troll:elsewhere.example", "ban")
            eventually(40, lambda: require(member.membership(room.id, troll) == "ban", "the member lacks the ban"))
        time.sleep(10)
        feeder.kill(), room.witnesses[1].kill(), member.kill()
    room.links.cut_off(member, banned, room.others[1])
    member.start()

    def check():
        is_shown = words.encode() in banned.call(in_room(room.id, "timeline?limit=50")).body
        require(not (is_shown or files_with(banned, words)), f"the banned server has the message from after its ban, and shows it: {is_shown}")
    throughout(25, check)


run([member_passes_nothing_on_to_a_banned_witness])
