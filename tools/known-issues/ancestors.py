"""What a member can do with events that wait for ancestors which do not exist."""
from lib.federation import Server, require_alike, restart_all, start_all
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, require, run, set_up


def made_up_ancestors_hide_no_real_one():
    """A member leaves 4,200 messages waiting on A for parents that it made up. Then A acknowledges an event whose parent
    B holds as rejected, and must resolve it within a minute. In the control the member leaves 100."""
    a, b, attacker, author = Server("A"), Server("B"), Hostile(), Hostile()
    attacker.agent = "Synapse/1.140"
    with set_up():
        start_all([a, b])
        room = a.create()
        b.settle_in(room, [a])
        _, attacker_auth = attacker.become_member(a, room)
        join, auth = author.become_member(a, room)
        require_alike([a, b], room, a.say(room))
        made_up = (event_id(attacker.message(room, [], [], str(number))) for number in range(100 if CONTROL else 4200))
        attacker.push(a, [attacker.message(room, [parent], attacker_auth) for parent in made_up], patience=20)
        restart_all([a])
        parent = author.event(room, "m.room.name", {"name": "without the power"}, [join], auth, state_key="")
        child = author.message(room, [event_id(parent)], auth)
        require(b.post([canonical(parent)]) and a.post([canonical(child)]), "an event is not acknowledged")
    require_alike([a], room, event_id(child), patience=60)


run([made_up_ancestors_hide_no_real_one])
