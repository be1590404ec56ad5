"""Joins through servers that speak only Matrix, and how those end that cannot be finished.

Where Conduit answers otherwise than Synapse, a front gives a real Synapse's answers that shape."""
import json
import time

from lib.clients import MEMBER, Person, homeserver
from lib.federation import Server, escape, in_room
from lib.gaps import (
    Home,
    await_event,
    cross_by_hand,
    following,
    make_gap,
    start_together,
)
from lib.joins import join_status
from lib.members import Front, Links
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)
from lib.tellers import Teller


def try_to_join(user, room, via):
    return user.ask("POST", f"join/{escape(room)}", {}, server_name=via.name)


def require_talks(user, room, reply, seconds=60):
    require(reply.status == 200, f"the join gets {reply}")
    if not within(seconds, lambda: user.try_to_say(room).status == 200):
        require(False, f"the join got 200. {seconds} s later a message gets {user.try_to_say(room)}: {join_status(user.server, room)}")


def membership(home, room, user):
    return home.ask("GET", f"/rooms/{escape(room)}/state/{MEMBER}/{escape(user)}").json.get("membership")


def membership_events(home, room, user):
    return len(home.rows("select 1 from events where room_id = ? and type = ? and state_key = ?", room, MEMBER, user))


def rewriting(change):
    """For a `Front`. `change(endpoint, answer)` alters a good answer in place, or returns a refusal."""
    def meddle(endpoint, _, forward):
        status, body = forward()
        if status != 200:
            return status, body
        answer = json.loads(body)
        return change(endpoint, answer) or (200, json.dumps(answer).encode())
    return meddle


@set_up()
def visit(home, room):
    """A further server joins, which has none of the room's past."""
    require((reply := (visitor := Teller()).try_join(home, room)[1]).status == 200, f"a further server's join gets {reply}")
    return visitor


@set_up()
def come_late(contact, room, founder):
    contact.join(room, founder)
    await_event(founder, contact.tell(room))
    contact.in_room(contact.token, room, "GET", "members")  # which waits for the whole state


@must_hold
def history_is_asked_of_the_founder():
    """We join through a Synapse that came after 20 other servers. It does not name the founder, which alone has the history, among
    the servers in the room. In the control it names the founder first."""
    with set_up():
        links, founder, contact = Links(), Home("F"), Home("C")
        start_together(founder, contact, server := homeserver("A", links=links))
        room = founder.create()
        for _ in range(20):
            founder.tell(room), visit(founder, room)
        come_late(contact, room, founder)

        def relist(_, answer):
            if "servers_in_room" in answer:
                answer["servers_in_room"] = [founder.name] * CONTROL + [it for it in answer["servers_in_room"] if it != founder.name]
        Front(links, server, contact).meddle = rewriting(relist)
    require_talks(ada := Person(server, "ada"), room, try_to_join(ada, room, contact))


@must_hold
def long_russian_messages_stop_no_join():
    """Synapse's escapes make 50 messages of 60 KB three times as large, and 50 others six times. In the control none needs an escape."""
    with set_up():
        start_together(home := Home(), server := homeserver("A"))
        room = home.create()
        for letters in ["ж", "\x7f\x7f"] * 50:
            home.tell(room, ("zh" if CONTROL else letters) * 30_000)
    require_talks(ada := Person(server, "ada"), room, try_to_join(ada, room, home))


@must_hold
def source_that_hides_our_join_is_followed():
    """A quiet room has a gap, and its server is in `assume.from`. That server answers `event` for our own join with 403, as Conduit
    does under the history visibility `joined`. In the control it gives the join."""
    with set_up():
        links, home = Links(), Home()
        start_together(home, server := homeserver("A", links=links, flags=[f"--set=assume.from={home.name}", "--set=assume.patience_s=2"]))
        room, ada = home.create(), Person(server, "ada")
        home.tell(room, "hidden"), home.tell(room)

        def hide(endpoint, answer):
            if "origin_server_ts" in answer and "pdus" in answer:
                answer["pdus"] = [it for it in answer["pdus"] if it["content"].get("body") != "hidden" and (CONTROL or it["sender"] != ada.id)]
                if not answer["pdus"] and endpoint.startswith(("%24", "$")):
                    return 403, b'{"errcode":"M_FORBIDDEN","error":"hidden"}'
        Front(links, server, home).meddle = rewriting(hide)
    require_talks(ada, room, try_to_join(ada, room, home))


@set_up()
def room_whose_founder_is_down():
    """Nobody can check its create event. In the control the founder is up."""
    start_together(founder := Home("F"), contact := Home("C"), server := homeserver("A"))
    come_late(contact, room := founder.create(), founder)
    CONTROL or founder.stop()
    return founder, contact, room, Person(server, "ada")


@must_hold
def failed_join_leaves_nobody_behind():
    """A Synapse takes Ada's join, which then fails. She must be told that it may be in the room, and be able to leave."""
    _, contact, room, ada = room_whose_founder_is_down()
    joined, left = try_to_join(ada, room, contact), ada.ask_in(room, "POST", "leave", {})
    require(CONTROL or joined.json.get("maybe_saved") and b"federation.notaries" in joined.body, f"the join gets {joined}")
    require(left.status == 200, f"the leave gets {left}")
    require(within(40, lambda: membership(contact, room, ada.id) == "leave"), "Synapse has her joined")


@must_hold
def failed_join_is_finished_with_the_same_event():
    """The same join fails twice. Her server restarts, and the founder comes back. She asks for nothing more."""
    founder, contact, room, ada = room_whose_founder_is_down()
    with set_up():
        statuses = {try_to_join(ada, room, contact).status for _ in range(2)}
        require(statuses == {200 if CONTROL else 502}, f"the joins get {statuses}")
        ada.server.kill(), CONTROL or founder.start(), ada.server.start()
    eventually(90, lambda: require((reply := ada.try_to_say(room)).status == 200, f"a message gets {reply}"))
    require((count := membership_events(contact, room, ada.id)) == 1, f"the room has {count} joins of hers")


@must_hold
def stalled_join_of_a_client_leaves_and_the_operator_s_waits_for_a_cure():
    """People talk in a purged public room, and in a closed one with an event whose key is lost. A client joins both, and two servers join one
    each by `auto_join`. All must be told the cause and the cure. Only the client may leave, and not the room to which it was invited.
    In the control nothing is purged or lost."""
    def talk():
        while True:
            home.tell(purged), home.tell(keyless), time.sleep(1)

    with set_up():
        start_together(home := Home(), server := homeserver("A"))
        purged, keyless, ada = home.create(), home.create(), Person(server, "ada")
        gone = visit(home, keyless)
        home.send(keyless, "m.room.join_rules", {"join_rule": "invite"}, "")
        if not CONTROL:
            make_gap(home, purged, [])
            gone.shown = None
        witnesses = {purged: Server("W"), keyless: Server("K")}
        for room, witness in witnesses.items():
            witness.flags.append(f'--set=auto_join=["{room}?via={home.name}"]')
            witness.user = f"@roomstate:{witness.name}"
        start_together(*witnesses.values())
        for user in ada.id, witnesses[keyless].user:
            home.do(keyless, "invite", user_id=user)
        Background(talk)
    accepted, reply = try_to_join(ada, keyless, home), try_to_join(ada, purged, home)
    if CONTROL:
        return require_talks(ada, purged, reply)
    require(within(180, lambda: membership(home, purged, ada.id) == "leave"), f"her join got {reply.status}, and a message gets {ada.try_to_say(purged)}")
    eventually(10, lambda: require((reply := ada.try_to_say(purged)).status in (403, 404), f"a message gets {reply}"))
    require(purged not in ada.ok("GET", "joined_rooms")["joined_rooms"], "she is still shown the room")
    require((reply := try_to_join(ada, purged, home)).status == 502 and b"assume.from" in reply.body, f"her next join gets {reply}")
    require(membership_events(home, purged, ada.id) == 2, "the room has more than her join and her leave")

    for room, cure in (purged, "assume.from"), (keyless, f"`federation.notaries`, best {home.name}"):
        witness = witnesses[room]
        require(cure in (join := witness.join(room, [home], "resident", 60)).last.get("error", ""), f"{witness}'s request ends with {join.last}")
        require(membership_events(home, room, witness.user) == 1 + (room == keyless), f"{witness} has left")
    require(b"federation.notaries" in (reply := ada.try_to_say(keyless)).body, f"in the closed room a message gets {reply}")
    server.kill(), server.name_as("notary", [home]), server.start()
    require_talks(ada, keyless, accepted)
    cross_by_hand(witnesses[purged], purged, home, join_status(witnesses[purged], purged)["event_id"])
    witnesses[keyless].kill(), witnesses[keyless].name_as("notary", [home]), witnesses[keyless].start()
    for room, witness in witnesses.items():
        require(within(40, lambda: join_status(witness, room).get("stage") == "resident"), f"after the cure: {join_status(witness, room)}")  # noqa: B023


@must_hold
def witness_beyond_a_gap_does_not_delay_a_join():
    """A witness has crossed the gap of a purged room. A server that names it joins through it, which must fail with the reason, and
    then through it and Synapse. The deadline of a verified join is 30 s. In the control it names only Synapse, and no witness."""
    with set_up():
        home = Home()
        witness = following("W", home)
        server = Server("A") if CONTROL else homeserver("A", witnesses=[witness])
        start_together(home, witness, server)
        make_gap(home, room := home.create(), [])
        witness.settle_in(room, [home])
    if not CONTROL:
        reply = server.call(in_room(room, "join"), {"via": [witness.name]}, 15)
        require(reply.status == 502 and b"beyond a gap" in reply.body, f"the join through the witness gets {reply}")
    join = server.join(room, [witness] * (not CONTROL) + [home], "unverified", 15)
    require(join.last.get("sender") == home.name, f"the join through both: {join}")
    return f"Synapse has the join after {join.seconds:.1f} s"


@must_hold
def witnesses_among_the_contacts_prove_a_join_through_synapse():
    """Both witnesses are needed, and the room's alias lists them beside Synapse. In the control only Synapse is named."""
    with set_up():
        home, witnesses = Home(), [Server("X"), Server("Y")]
        start_together(home, *witnesses, server := homeserver("A", witnesses=witnesses, flags=["--set=witnesses.threshold=2"]))
        room = home.create(room_alias_name="lobby")
        for witness in witnesses:
            witness.settle_in(room, [home])
        ada = Person(server, "ada")
    began = time.monotonic()
    proof = (ada.join(room, home) if CONTROL else ada.join(f"#lobby:{home.name}"))["org.roomstate.join"]
    require(set(proof["witnesses"]) == {it.name for it in witnesses}, f"the join rests on {proof}")
    await_event(home, ada.say(room))
    require((count := membership_events(home, room, ada.id)) == 1, f"the room has {count} joins of hers")
    return f"her message is on Synapse {time.monotonic() - began:.1f} s after she has asked to join"


run([witnesses_among_the_contacts_prove_a_join_through_synapse,
     history_is_asked_of_the_founder, long_russian_messages_stop_no_join, source_that_hides_our_join_is_followed,
     failed_join_leaves_nobody_behind, failed_join_is_finished_with_the_same_event,
     stalled_join_of_a_client_leaves_and_the_operator_s_waits_for_a_cure, witness_beyond_a_gap_does_not_delay_a_join], seconds=360)
