"""A Synapse with the module and a stock one join the same rooms, with redactions, honest witnesses and faults.
Their clients must see the same state and the same messages. The control has no faults."""
import time

from lib.federation import Server, require_alike
from lib.module import MEMBER, TOPIC, Front, Home, is_partial, start_homes
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within

VERSIONS = ["6", "10", "11", "12"]


def make_past(owner, moderator, troll, guest, witnesses, version):
    room = owner.create(version)
    for witness in witnesses:
        witness.settle_in(room, [owner.home], 60)
    moderator.join(room), troll.join(room)
    owner.grant(room, {moderator.id: 50})
    moderator.redact(room, troll.set(room, MEMBER, {"membership": "join", "displayname": "secret"}, troll.id))
    moderator.redact(room, troll.say(room, "secret"))
    require_alike(witnesses, room, invite := owner.set(room, MEMBER, {"membership": "invite", "reason": "secret"}, guest.id))
    owner.redact(room, invite)
    owner.redact(room, moderator.set(room, TOPIC, {"topic": "secret"}))
    return room, moderator.set(room, "m.room.name", {"name": "secret"})


def learn_keys(home, witnesses, owner):
    """A stock Synapse drops the join of a server that is down when its key is needed. The module gets no such help."""
    lobby = owner.create()
    for witness in witnesses:
        witness.settle_in(lobby, [owner.home], 60)
    home.admin.join(lobby, owner.home)
    require(within(60, lambda: all(home.admin.get(lobby, MEMBER, it.user) for it in witnesses)), "a witness's join does not arrive")


def seen_by(user, room):
    """The state, and all from the later join on. The order of concurrent events may differ."""
    state = {(it["type"], it["state_key"]): (it["event_id"], it["content"]) for it in user.ok(room, "GET", "state")}
    return state | {it["event_id"]: it["content"] for it in user.ok(room, "GET", "messages?dir=b&limit=5")["chunk"]}


def join_both(fault):
    """`fault` is a generator, which yields once for the joins and the later events, and ends the fault after that."""
    witnesses = [Server(name).start() for name in ("V", "W")]
    module = {"mode": "on", "witnesses": [it.name for it in witnesses], "threshold": 2}
    origin, stock, ours = Home("origin"), Home("stock"), Home("ours", module)
    to_origin = Front(origin)
    start_homes(origin, stock, ours)
    with set_up():
        users = owner, moderator, troll, _ = origin.admin, *map(origin.user, ("moderator", "troll", "guest"))
        rooms = dict(make_past(*users, witnesses, version) for version in VERSIONS)
        learn_keys(stock, witnesses, owner)
        to_origin.held.add("/state")  # as slow as a large room's members
        for room in rooms:
            for home in (stock, ours):
                require_alike(witnesses, room, owner.say(room))
                home.admin.join(room, origin)
        require(all(is_partial(stock, room) for room in rooms), "a room is whole too early")
        steps = iter(()) if CONTROL else fault([stock, ours], witnesses, to_origin)
        next(steps, None)
        for room, name in rooms.items():
            words = troll.say(room, "secret")
            moderator.set(room, MEMBER, {"membership": "ban"}, troll.id)
            moderator.redact(room, words), owner.redact(room, name)
        to_origin.held.clear()
        next(steps, None)
    for room in rooms:
        for home in (stock, ours):
            require(within(90, lambda home=home, room=room: not is_partial(home, room)), f"the room stays partial on {home.label}")
        last = owner.say(room)
        stock.admin.awaits(room, last), ours.admin.awaits(room, last)

    def compare():
        for version, room in zip(VERSIONS, rooms, strict=True):
            theirs, own = (seen_by(it.admin, room) for it in (stock, ours))
            differences = {key: (theirs.get(key), own.get(key)) for key in theirs | own if theirs.get(key) != own.get(key)}
            require(not differences, f"in version {version}, without and with the module: {differences}")
            require(own[MEMBER, troll.id][1]["membership"] == "ban" and "secret" not in str(own), f"both show {own}")
    eventually(30, compare)
    outcomes = {name: count for name, count in ours.metrics().items() if "outcome" in name and count}
    require(any('"verified"' in it for it in outcomes), f"the module has verified nothing: {outcomes}")
    return outcomes


@must_hold
def module_shows_the_same_after_a_kill_in_the_join():
    """Both joining Synapses are killed while they fetch the members."""
    def fault(homes, _witnesses, _front):
        for home in homes:
            home.process.kill(), home.process.wait()
        yield
        for home in homes:
            home.start()
    return join_both(fault)


@must_hold
def module_shows_the_same_after_an_outage_of_the_witnesses():
    """The witnesses miss the ban and the redactions, and are down when the members can be had."""
    def fault(_homes, witnesses, _front):
        for witness in witnesses:
            witness.kill()
        yield
        time.sleep(5)
        for witness in witnesses:
            witness.start()
    return join_both(fault)


run([module_shows_the_same_after_a_kill_in_the_join, module_shows_the_same_after_an_outage_of_the_witnesses], seconds=500)
