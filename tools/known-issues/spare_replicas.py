"""What is left of three or four replicas, when two of them are down or cut off."""
from lib.clients import Person
from lib.federation import require_alike, start_all
from lib.members import Links
from lib.operating import replicas
from lib.scenarios import (
    CONTROL,
    must_hold,
    require,
    run,
    set_up,
    within,
)

SILENCE = ["--set=limits.replica_silence_ms=5000"]


@set_up()
def outlive_two_replicas():
    """Two of three replicas are killed, and the third has noticed."""
    group = survivor, second, third = replicas("ABC", flags=SILENCE, clients=True)
    start_all(group)
    ada = Person(survivor, "ada")
    require_alike(group, room := ada.create(), ada.say(room, "before the fault"))
    # Both stop before either is waited for, so that neither can have been taken out.
    second.process.kill(), third.process.kill()
    second.kill(), third.kill()
    require(within(40, lambda: survivor.call("/ready").status == 503), "the survivor does not notice")
    return group, ada, room


@must_hold
def last_replica_acknowledges_nothing_alone():
    """The operator gives up two of three replicas. The last must read again, and refuse to send. In the control it has `copies = 0`."""
    (survivor, *_), ada, room = outlive_two_replicas()
    with set_up():
        if CONTROL:
            survivor.flags.append("--set=copies=0")
            survivor.restart()
        survivor.do("accept-loss")
        survivor.require_ready()
    reply = survivor.try_to_say(room, sender=ada.id)
    require(reply.json.get("copies") == 0 if CONTROL else reply.status == 429, f"a send gets {reply}")


@must_hold
def half_of_four_replicas_denies_nothing():
    """Four replicas are split into two pairs, and one pair bans a user and makes a room. The other must not deny those, but go on
    acknowledging, and deny again after the heal. In the control one replica is cut off alone."""
    links, group = Links(), replicas("ABCD", flags=SILENCE)
    a, b, c, _ = group
    with set_up():
        links.attach(*group)
        start_all(group)
        c.set_membership(room := c.create(), user := f"@guest:{c.name}", "join")
        require_alike(group, room)
        links.cut_off(a, *[b] * (not CONTROL))
        ban, other = c.send(room, "m.room.member", {"membership": "ban"}, 40, state_key=user), c.create()

    def statuses():
        return [it.status for it in (a.event(room, ban), a.state(room, ban), a.state(other))]
    require(within(30, lambda: 404 not in statuses()), f"30 s on, the ban, its state and the room get {statuses()}")
    CONTROL or a.send(room, "m.room.member", {"membership": "join"}, 30, state_key=a.user)
    links.heal()
    require(within(60, lambda: statuses() == [200] * 3), f"after the heal, they get {statuses()}")
    require(within(60, lambda: a.event(room, "$" + "A" * 43).status == 404), "after the heal, no event is denied")


run([last_replica_acknowledges_nothing_alone, half_of_four_replicas_denies_nothing], seconds=240)
