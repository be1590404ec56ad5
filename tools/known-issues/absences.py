"""Nobody is there who could tell a server the truth."""
import time

from lib.federation import Server, in_room, require_alike, start_all
from lib.members import Front, Links, Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, stated_limit, throughout, within

STREAMED = ("history", "log", "packed", "chunk")  # a `Front` must give these a length


def vanished_ban_pins_no_restarted_member():
    """A member trusts one of three witnesses. Cut off with W2 and its feeder, it moves to a ban that only those have, and both vanish.
    After a restart it must follow the other two witnesses again. In the control it moves to a join."""
    room = Room("F G")
    feeder, witness = room.others[0], room.witnesses[1]
    with set_up():
        require_alike(room.residents, room.id, room.set_levels(users={feeder.user: 50}))
        member = room.let_in(room.newcomer(["--threshold=1"]))
        room.links.cut_off(member, feeder, witness)
        time.sleep(1)
        user, membership = f"@other:{feeder.name}", "join" if CONTROL else "ban"
        feeder.set_membership(room.id, user, membership)
        eventually(40, lambda: require(member.membership(room.id, user) == membership, f"the member lacks the {membership}"))
        time.sleep(3)
    for server in witness, feeder, member:
        server.kill()
    member.start()
    room.links.heal()
    event = room.admin.say(room.id)
    is_shown = within(60, lambda: event.encode() in member.call(in_room(room.id, "timeline?limit=50")).body)
    require(is_shown, f"after 60 s the member lacks a new message, and says stale: {room.standing(member).get('stale')}")


@must_hold
def lying_contact_has_no_sound_join_withdrawn():
    """B and C join through L, which has no power. The room's maker goes down, and L refuses them and denies their joins.
    They must keep those joins. In the control the maker stays."""
    links, maker = Links(), Server("A")
    liar, *newcomers = others = [Server(label, [maker]) for label in "LBC"]
    links.attach(maker, *others)
    fronts = [Front(links, server, liar) for server in newcomers]
    for front in fronts:
        front.meddle = lambda endpoint, _, forward: forward() if endpoint in STREAMED else None
    maker.start()
    start_all(others)
    with set_up():
        liar.settle_in(room := maker.create(), [maker])
        for server in newcomers:
            server.settle_in(room, [liar])
        for server in others:
            require_alike([maker, *others], room, server.say(room))
        time.sleep(6)  # for them to meet each other
    if not CONTROL:
        maker.kill()

    def lie(endpoint, *_):
        if endpoint not in ("server", "version"):
            return (200, b"false") if endpoint == "joined" else (403, b'{"errcode":"M_FORBIDDEN","error":"not in this room"}')
    for front in fronts:
        front.meddle = lie

    def check():
        for server in newcomers:
            reason = server.ok("the join", in_room(room, "join")).json.get("withdrawn")
            require(not reason, f"the join of {server} is withdrawn as {reason}, with caught_up: {server.state(room).json.get('caught_up')}")
    throughout(50, check)


run([vanished_ban_pins_no_restarted_member, lying_contact_has_no_sound_join_withdrawn], seconds=150)
