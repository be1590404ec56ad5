"""Ways in which a server that was put out of a closed room gets back in, or is left with another state."""
import signal
import time

from lib.federation import ACCOMPLICE, HONEST, Server, in_room, require_alike, start_all
from lib.members import Links
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
)


def close(server, room):
    return server.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")


@set_up()
def ban_in_a_partition(links, admin, banned, room):
    """The banned server is left with a second user's join, which the resolution would uphold. In a control it has none."""
    links.cut_off(banned)
    time.sleep(1)
    admin.set_membership(room, banned.user, "ban")
    close(admin, room)
    admin.say(room, "SECRET")
    if not CONTROL:
        banned.set_membership(room, second := f"@second:{banned.name}", "join")
        banned.send(room, "m.room.member", {"membership": "join", "displayname": "Second"}, state_key=second, sender=second)


def require_shut_out(banned, room):
    throughout(40, lambda: require(b"SECRET" not in banned.call(in_room(room, "export")).body, "it gets a message from after its ban"))


@must_hold
def resident_that_has_missed_a_ban_lets_nobody_back_in():
    """C is down while A bans B and closes the room. It comes back while A is paused, and hears from B first. B must get nothing new."""
    servers, links = [Server(label) for label in "ABC"], Links()
    admin, banned, late = servers
    links.attach(*servers)
    with set_up():
        start_all(servers)
        room = admin.create()
        for server in banned, late:
            server.settle_in(room, [admin])
        require_alike(servers, room, admin.say(room))
        late.kill()
        ban_in_a_partition(links, admin, banned, room)
        admin.process.send_signal(signal.SIGSTOP)
        links.heal()
        late.start()
        admin.process.send_signal(signal.SIGCONT)
    require_shut_out(banned, room)


@must_hold
def two_servers_that_deny_a_third_say_that_they_differ():
    """A and B each set an ACL that denies the other, while that is down, and C is on A's side. A must agree with B, or say `caught_up: false`.
    In the control the ACLs deny nobody."""
    servers = first, second, third = Server("A"), Server("B"), Server("C")
    # An ACL knows no ports.
    name = f"{ACCOMPLICE}:{second.port}"
    second.flags = [name if it == second.name else it for it in second.flags]
    second.name, second.user = name, f"@b:{name}"

    def deny(server, host):
        return server.send(room, "m.room.server_acl", {"allow": ["*"], "deny": [] if CONTROL else [host]}, state_key="")
    with set_up():
        start_all(servers)
        second.settle_in(room := first.create(), [first])
        third.settle_in(room, [first])
        require_alike(servers, room, first.send(room, "m.room.power_levels", {"users": {second.user: 100}}, state_key=""))
        second.kill()
        require_alike([first, third], room, deny(first, ACCOMPLICE))
        first.kill()
        third.kill()
        deny(second.start(), HONEST)
        start_all([first, third])

    def check():
        ours, theirs = (it.ok("the state", in_room(room, "state?inline=false")).json for it in (first, second))
        require(ours["state_hash"] == theirs["state_hash"] or not ours["caught_up"], "their states differ, and A says caught_up: true")
    time.sleep(40)
    eventually(20, check)


run([resident_that_has_missed_a_ban_lets_nobody_back_in,
     two_servers_that_deny_a_third_say_that_they_differ], seconds=200)
