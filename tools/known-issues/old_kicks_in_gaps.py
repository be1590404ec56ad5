"""A member whose gap holds the kick of a user who has long come back."""
import time

from lib.federation import API, in_room, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.members import Front, Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def old_kick_in_a_gap_hides_no_new_message():
    """While a member is cut off, a user is kicked and joins again, and 1,200 messages follow. That user talks on while the member fills its
    gap, with requests that take 300 ms. No message that the member has shown may vanish. In the control the user has left by itself."""
    room, host, is_far = Room("F G"), Hostile(), []
    talker = room.others[1]
    with set_up():
        join, _ = host.become_member(room.admin, room.id)
        require_alike(room.residents, room.id, levels := room.set_levels(users={host.user: 100}))
        member = room.newcomer()
        for resident in room.residents:
            Front(room.links, member, resident).meddle = lambda *_: time.sleep(0.3) if is_far else None
        room.let_in(member)
        room.links.cut_off(member)
        time.sleep(1)
        require_alike(room.residents, room.id, (talker if CONTROL else room.admin).set_membership(room.id, talker.user, "leave"))
        talker.settle_in(room.id, [room.admin])
        require_alike(room.residents, room.id, last := room.admin.say(room.id))
        lines = []
        for number in range(1200):
            lines.append(canonical(event := host.event(room.id, "m.room.message", {"body": str(number)}, [last], [levels, join], depth=100 + number)))
            last = event_id(event)
        for resident in room.residents:
            resident.ok("posted events", f"{API}/events", b"\n".join(lines) + b"\n", 60)
        require_alike(room.residents, room.id, last, 60)
        is_far.append(True)
        room.links.heal()
    said, shown, vanished, end = [], [], set(), time.time() + 20
    while time.time() < end:
        said.append(talker.say(room.id))
        if (reply := member.call(in_room(room.id, "timeline?limit=1000"))).status == 200:
            # The gap's events come last, and push earlier ones off the page, so only the order of the timeline counts.
            page = sorted((at, it) for it in said if (at := reply.body.find(f'"event_id":"{it}"'.encode())) >= 0)
            page = [it for _, it in page]
            shown += [it for it in page if it not in shown]
            vanished |= set(shown[shown.index(page[0]):]) - set(page) if page else set()
        time.sleep(0.03)
    require(within(30, lambda: room.is_calm(member)), "the member does not catch up")
    require(shown, f"nothing is shown: {reply.body[:400]}")
    require(not vanished, f"{len(vanished)} of {len(said)} honest messages vanished amid later ones")
    return f"{len(shown)} of {len(said)}"


run([old_kick_in_a_gap_hides_no_new_message], seconds=200)
