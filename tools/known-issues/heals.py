"""What a member sees of a resident that has spoken just before a large heal."""
import time
from lib.federation import Server, in_room
from lib.members import Room
from lib.scenarios import CONTROL, require, run, set_up, within


def member_follows_the_healed_resident():
    """B is cut off while 1,100 users join on A, which makes B's branch ancient here. B's user speaks just before and after the heal.
    A member must have B's next join within 130 seconds. In the control B is silent before the heal."""
    room = Room("F", flags=["--set=limits.ancient_entries=1000"])
    a, b = room.admin, Server("B", [room.admin])
    with set_up():
        room.links.attach(b)
        b.flags += room.flags
        b.start().settle_in(room.id, [a])
        member = room.let_in()
        time.sleep(2)
        room.links.cut_off(b)
        time.sleep(0.5)
        for n in range(1100):
            last = a.set_membership(room.id, f"@u{n}:{a.name}", "join")
        room.await_shown(member, last)
        if not CONTROL:
            b.say(room.id, "first")
        room.links.heal()
        require(within(25, lambda: b.state(room.id, last).status == 200), "B does not catch up")
        time.sleep(1)
        b.say(room.id, "second")
        time.sleep(5)
        b.set_membership(room.id, bob := f"@bob:{b.name}", "join")
        said = b.say(room.id, "third", sender=bob)
    for _ in range(26):
        time.sleep(5)
        a.say(room.id)
    shows = said.encode() in member.call(in_room(room.id, "timeline?limit=500")).body
    found = [it.membership(room.id, bob) for it in (a, member)]
    told = f"after 130 s, Bob is {found} on a resident and on the member, his message is shown: {shows}, and the member says {room.standing(member)}"
    require(found == ["join", "join"] and shows, told)


run([member_follows_the_healed_resident], seconds=220)
