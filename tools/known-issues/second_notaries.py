"""What a member makes of a second notary's word."""
import json
import time

from lib.federation import require_alike
from lib.joins import NotarisedRoom, entry
from lib.members import Front
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


def renew_beside_a_liar(listed):
    room = NotarisedRoom()
    member, moderator, troll = room.newcomer(), room.others[0], "@troll:elsewhere.example"
    liar, body = room.witnesses[2], json.dumps(listed, separators=(",", ":")).encode()

    def meddle(notary, endpoint):
        if endpoint == "banned":
            return (200, body) if notary is liar and not CONTROL else time.sleep(0.2)
    with set_up():
        for notary in room.witnesses:
            Front(room.links, member, notary).meddle = lambda endpoint, *_, notary=notary: meddle(notary, endpoint)
        require_alike(room.residents, room.id, room.set_levels(users={member.user: 100, moderator.user: 50}))
        require_alike(room.residents, room.id, moderator.set_membership(room.id, troll, "ban"))
        room.settle()
        room.let_in(member)
        content = entry(room.admin, room.id, "m.room.power_levels").json["event"]["content"] | {"users": {member.user: 100}}
        member.send(room.id, "m.room.power_levels", content, state_key="")
    sender = lambda: entry(room.admin, room.id, "m.room.member", troll).json["event"]["sender"]
    require(within(45, lambda: sender() == member.user), "after 45 s the ban is not sent again")


@must_hold
def second_notary_s_long_list_stops_no_renewal():
    """A member's user demotes a moderator, whose ban it must send again. The notary that is asked first is honest. The third lists
    a million made-up users as banned. In the control it is honest."""
    renew_beside_a_liar([f"@{it:x}:x" for it in range(1_200_000)])


run([second_notary_s_long_list_stops_no_renewal])
