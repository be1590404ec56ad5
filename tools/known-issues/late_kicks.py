"""A member's leave that loses to a kick."""
import time

from lib.clients import Person, become_member, homeserver
from lib.federation import BUSY, in_room, require_alike
from lib.members import Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


def lose_to_a_kick(partition):
    room = Room()
    member = homeserver("M", witnesses=room.witnesses, links=room.links)
    with set_up():
        member.flags.append(f"--notary={room.admin.name}")
        mia = Person(member.start(), "mia")
        member.user = mia.id
        become_member(member, room.id, room.others[0])
        room.settle()
        room.await_calm(member)
        since = mia.ok("GET", "sync")["next_batch"]
        room.links.cut_off(room.admin)
        CONTROL or room.admin.set_membership(room.id, mia.id, "leave")
        mia.ask_in(room.id, "POST", "leave", {})
        require(within(60, lambda: member.call(in_room(room.id, "join")).json.get("withdrawn")), "the membership does not end")
        time.sleep(partition)
        room.links.heal()
        require_alike(room.residents, room.id, room.admin.say(room.id), 60)

    def check():
        replies = {it: mia.ask_in(room.id, "GET", it) for it in ("state", "members")} | {"sync": mia.ask("GET", "sync", since=since)}
        require(not (busy := {name: str(it) for name, it in replies.items() if it.status in BUSY}), f"it still gets {busy}")
        require(room.id in replies["sync"].json.get("rooms", {}).get("leave", {}), f"/sync has no leave: {replies['sync'].body[:300]}")
        require((reply := mia.ask("GET", "joined_rooms")).status == 200 and not reply.json["joined_rooms"], f"the list is {reply}")
    eventually(75, check)


@must_hold
def leave_that_loses_to_a_late_kick_ends_a_member_s_waiting():
    """A member's only user leaves, and is kicked beyond a partition of over two minutes. After the heal its client must be told that
    it is out. In the control nobody kicks it."""
    lose_to_a_kick(135)


run([leave_that_loses_to_a_late_kick_ends_a_member_s_waiting], seconds=330)
