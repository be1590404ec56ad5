"""A server calls its state the present only on evidence, and one that is stuck passes no old state on."""

import time

from lib.federation import (
    API,
    Network,
    Server,
    escape,
    in_room,
    require_alike,
    start_all,
)
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
)
from lib.synapse import Synapse


def require_claim(server: Server, room: str, caught_up: bool) -> None:
    reply = server.state(room)
    require(reply.status == 200 and reply.json["caught_up"] == caught_up, f"{server} answers {reply}")


def room_of(synapse: Synapse, residents: list[Server]) -> tuple[str, str]:
    """A room that the residents have joined through Synapse, and its moderator's token."""
    synapse.start()
    start_all(residents)
    moderator = synapse.register("moderator")
    wishes = {"preset": "public_chat", "power_level_content_override": {"invite": 0}}
    room = synapse.call(moderator, "POST", "/createRoom", wishes)["room_id"]
    for server in residents:
        server.settle_in(room, [synapse], 60)
    return room, moderator


@must_hold
def server_is_caught_up_only_while_it_hears_another() -> None:
    """B is cut off in a quiet room, and comes back. In the control it is not cut off."""
    network, servers = Network(), [Server("A"), Server("B")]
    first, second = servers
    network.attach(*servers)
    with set_up():
        start_all(servers)
        second.settle_in(room := first.create(), [first])
        require_alike(servers, room, first.say(room))
    eventually(30, lambda: require_claim(second, room, True))
    if not CONTROL:
        network.cut_off(second)
    cut_ms = time.time() * 1000
    time.sleep(31)
    require_claim(second, room, CONTROL)
    heard = second.state(room).json["heard"]
    require([(it["server"], it["at_ms"] > cut_ms + 100) for it in heard] == [(first.name, CONTROL)], f"B has heard {heard}")
    network.heal()
    eventually(30, lambda: require_claim(second, room, True))


@must_hold
def idle_room_beside_synapse_stays_caught_up() -> None:
    """Nobody speaks for 45 seconds, and then Synapse stops. In the control it keeps running."""
    synapse, resident = Synapse(), Server("A")
    with set_up():
        room, _ = room_of(synapse, [resident])
    eventually(30, lambda: require_claim(resident, room, True))
    throughout(45, lambda: require_claim(resident, room, True))
    if not CONTROL:
        synapse.stop()
    time.sleep(31)
    require_claim(resident, room, CONTROL)


@must_hold
def stuck_residents_pass_no_old_state_on() -> None:
    """While two residents are down, an invite is redacted and its sender is banned. They can never take that invite, nor the ban.
    Their member must not call its state current, and no join through them may reset Synapse's state. In the control nothing is redacted."""
    synapse, residents = Synapse(), [Server("W"), Server("F")]
    witness, feeder = residents
    member, newcomer = (Server(label, witnesses=[witness]) for label in "MN")
    spammer_id = f"@spammer:{synapse.name}"
    with set_up():
        room, moderator = room_of(synapse, residents)
        spammer, _ = synapse.register("spammer"), synapse.register("victim")
        synapse.in_room(spammer, room, "POST", "join", {})
        require_alike(residents, room, synapse.say(moderator, room), 60)
        start_all([member, newcomer])
        require(member.join(room, [feeder]).reached("verified"), "M does not join")
        eventually(30, lambda: synapse.in_room(moderator, room, "GET", f"state/m.room.member/{escape(member.user)}"))
        for server in residents:
            server.kill()
        synapse.in_room(spammer, room, "POST", "invite", {"user_id": f"@victim:{synapse.name}", "reason": "buy coins"})
        invite = next(it for it in synapse.in_room(moderator, room, "GET", "state") if it["state_key"].startswith("@victim"))
        if not CONTROL:
            synapse.in_room(moderator, room, "PUT", f"redact/{escape(invite['event_id'])}/1", {})
        synapse.in_room(moderator, room, "POST", "ban", {"user_id": spammer_id})
        synapse.stop()  # which empties its queue, as a long outage does
        synapse.start()
        start_all(residents)

    def is_stuck(server: Server) -> bool:
        return bool((server.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("stuck"))

    def check_member() -> None:
        reply = member.call(in_room(room, f"entry?type=m.room.member&state_key={escape(spammer_id)}&inline=false"))
        if reply.status == 200 and reply.json["event"]["content"]["membership"] != "ban":
            require(reply.json["member"]["stale"] and not reply.json["caught_up"], f"M lacks the ban, and answers {reply.json['member']}")

    def has_settled(server: Server) -> bool:
        return server.membership(room, spammer_id) == "ban" if CONTROL else is_stuck(server)

    eventually(30, lambda: require(all(map(has_settled, residents)), "the residents neither have the ban nor say that they are stuck"))
    has_joined = newcomer.join(room, [feeder], patience=20).reached("verified")
    require(has_joined == CONTROL, f"whether N gets in through F is {has_joined}")
    synapse.say(moderator, room)
    time.sleep(6)
    throughout(15, check_member)
    entry = synapse.in_room(moderator, room, "GET", f"state/m.room.member/{escape(invite['state_key'])}")
    require(entry["membership"] == "invite", "a merge on Synapse has undone the invite")


run([server_is_caught_up_only_while_it_hears_another, idle_room_beside_synapse_stays_caught_up, stuck_residents_pass_no_old_state_on], seconds=240)
