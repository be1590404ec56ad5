"""A member that turns to a feeder which lacks what its witnesses have."""
import json

from lib.federation import API, in_room, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.joins import Reader
from lib.members import Front, Room
from lib.scenarios import (
    CONTROL,
    Background,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

MEMBER = "m.room.member"


def post(servers, lines):
    def post_to(server):
        for start in range(0, len(lines), 2000):
            server.ok("posted events", f"{API}/events", b"\n".join(lines[start:start + 2000]) + b"\n", 60)
    for it in [Background(post_to, it) for it in servers]:
        it.result()


@must_hold
def member_shows_no_message_after_an_unmerged_ban_that_its_next_feeder_lacks():
    """A member's witnesses have a ban from a far branch, which nobody has merged yet. Its feeder dies, and the next one can ask the witnesses
    for marks, but can fetch no events. The banned user then speaks. In the control the feeder lives."""
    room, moderator, troll, is_lagging, questions = Room("F G"), Hostile(), Hostile(), [], []
    first, second = room.others

    def is_cut(endpoint, *_):
        if is_lagging and endpoint == "marks":
            questions.append(endpoint)
        elif is_lagging or endpoint == "gossip":
            return 503, b""
    with set_up():
        their_join, _ = moderator.become_member(room.admin, room.id)
        join, _ = troll.become_member(room.admin, room.id)
        require_alike(room.residents, room.id, fork := room.set_levels(users={moderator.user: 50}))
        rules = room.admin.ok("an entry", in_room(room.id, "entry?type=m.room.join_rules&state_key=&inline=false")).json["entry"]
        last, lines = fork, []
        for number in range(12_000):
            user = f"@u{number}:{moderator.name}"
            event = moderator.event(room.id, MEMBER, {"membership": "join"}, [last], [fork, rules], sender=user, state_key=user, depth=50 + number)
            last = event_id(event)
            lines.append(canonical(event))
        post(room.residents, lines)
        require_alike(room.residents, room.id, event_id(json.loads(lines[-1])), 90)
        member, others = room.newcomer(), [*room.witnesses, first]
        for witness in room.witnesses:
            Front(room.links, member, witness).meddle = lambda endpoint, *_: (503, b"") if endpoint == "updates" else None
        room.let_in(member)
        require_alike(room.residents, room.id, head := room.admin.say(room.id))
        room.await_shown(member, head)
        second.kill()
        for other in others:
            Front(room.links, second, other).meddle = Front(room.links, other, second).meddle = is_cut
        second.start()
        require(within(60, lambda: second.state(room.id).json.get("caught_up")), "the second feeder does not catch up")
        room.await_calm(member)
        is_lagging.append(True)
        reader = Reader(member, room.id)
        ban = moderator.event(room.id, MEMBER, {"membership": "ban"}, [fork], [fork, their_join], state_key=troll.user)
        post(others, [canonical(ban)])
        require_alike(others, room.id, event_id(ban), 30)
    CONTROL or first.kill()
    post([*room.witnesses, second], [canonical(said := troll.message(room.id, [head], [fork, join], "evasion"))])
    throughout(10, lambda: require(event_id(said) not in reader.read(), "the member shows a message after its sender's ban"))
    with set_up():
        require(CONTROL or questions, "the second feeder asks no witness")
    return str(room.standing(member))


run([member_shows_no_message_after_an_unmerged_ban_that_its_next_feeder_lacks], seconds=300)
