"""A member that comes back after many events, among which are the bans of users who had spoken."""
import time

from lib.federation import API, in_room, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.members import Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

MEMBER = "m.room.member"


@must_hold
def member_that_reaches_only_its_feeder_catches_up_past_a_ban():
    """A user speaks. While the member is cut off, 1,200 messages follow, and that user is banned. The member reaches its feeder again,
    and no witness. It must move to the new heads. In the control nobody is banned."""
    room, host = Room(), Hostile()
    with set_up():
        join, _ = host.become_member(room.admin, room.id)
        last = levels = room.set_levels(users={host.user: 100})
        require_alike(room.residents, room.id, levels)
        rules = room.admin.ok("an entry", in_room(room.id, "entry?type=m.room.join_rules&state_key=&inline=false")).json["entry"]
        member, lines, depth = room.newcomer(), [], 100
        room.let_in(member)
        require_alike(room.residents, room.id, last := room.admin.say(room.id))

        def add(kind, content, auth, **more):
            nonlocal last, depth
            lines.append(canonical(event := host.event(room.id, kind, content, [last], [levels, *auth], depth=(depth := depth + 1), **more)))
            return (last := event_id(event))

        def post():
            for resident in room.residents:
                resident.ok("posted events", f"{API}/events", b"\n".join(lines) + b"\n", 60)
            lines.clear()
            require_alike(room.residents, room.id, last, 60)

        user = f"@spammer:{host.name}"
        their_join = add(MEMBER, {"membership": "join"}, [rules], sender=user, state_key=user)
        add("m.room.message", {"body": "spam"}, [their_join], sender=user)
        post()
        room.await_shown(member, last, 60)
        room.await_calm(member)
        room.links.cut_off(member)
        time.sleep(1)
        for number in range(1200):
            add("m.room.message", {"body": str(number)}, [join])
        CONTROL or add(MEMBER, {"membership": "ban"}, [join, their_join], state_key=user)
        post()
        room.links.separate([member], room.witnesses)
        room.links.cut_off()
    require(within(60, lambda: last.encode() in member.state(room.id).body), f"the member does not catch up: {room.standing(member)}")


run([member_that_reaches_only_its_feeder_catches_up_past_a_ban], seconds=240)
