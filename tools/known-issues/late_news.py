"""Leaves that are delivered late, and what clients are told while a member waits for news."""
import json
import signal
import time

from lib.clients import Person, become_member, homeserver, replicas
from lib.federation import API, escape, in_room, start_all
from lib.hostile import Hostile, event_id
from lib.joins import start_unready
from lib.members import Front, Links, Room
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


@must_hold
def refilled_member_denies_no_user_after_accept_loss():
    """A replica is a member of a room, with a second user. It loses its disk and refills while the room's residents are out of
    reach, and the operator ends the alert with `accept-loss`. That user must not be told that it is not in the room.
    In the control the loss is not accepted."""
    room = Room()
    with set_up():
        server, _ = replicas(2, [room.admin], room.witnesses, links=room.links)
        become_member(server, room.id, room.others[0])
        (ada := Person(server, "ada")).join(room.id)
        ada.say(room.id)
        server.wipe()
        room.links.separate([server], room.residents)
        start_unready(server)
        is_ready = server.gets_ready(20)
        if not CONTROL:
            server.ok("accepting", f"{API}/losses/accept", {})
        time.sleep(1)
    sent, listed = ada.try_to_say(room.id), ada.ask("GET", "joined_rooms")
    require(sent.status != 403 and (listed.status == 503 or room.id in listed.json["joined_rooms"]),
            f"ready before that: {is_ready}. A joined user's message gets {sent}, and its rooms are {listed}")


@must_hold
def leave_after_an_interrupted_acceptance_is_made():
    """An invited user's join is taken, and its server is killed before it has verified that. After the restart the inviter is
    out of reach, and the user leaves. If that is acknowledged, the user must end outside the room. In the control nothing is cut."""
    links = Links()
    with set_up():
        inviter, witness = homeserver("A", links=links).start(), homeserver("W", links=links).start()
        server = homeserver("B", [], [witness], links=links).start()
        ada, bob = Person(inviter, "ada"), Person(server, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        witness.process.send_signal(signal.SIGSTOP)
        Background(bob.ask, "POST", f"join/{escape(room)}", {})
        require(within(12, lambda: ada.membership(room, bob) == "join"), "the join is not taken")
        server.kill()
        witness.process.send_signal(signal.SIGCONT)
        if not CONTROL:
            links.cut_off(server)
        server.start()
    if (reply := bob.ask_in(room, "POST", "leave", {})).status != 200:
        return f"the leave gets {reply}"
    links.heal()
    require(within(60, lambda: ada.membership(room, bob) == "leave"), "a minute after the heal, the user whose leave got 200 is still joined")


@must_hold
def member_syncs_a_late_message_once_although_it_is_redacted():
    """A message reaches a member without its content, and then whole, so a client gets it late. Then it is redacted. `/sync`
    must not give it a second time. In the control it comes whole at once."""
    room, other = Room(), Hostile()
    with set_up():
        last, auth = other.become_member(room.admin, room.id)
        room.settle()
        member = homeserver("M", [room.admin], room.witnesses, links=room.links).start()
        become_member(member, room.id, room.others[0])
        (ada := Person(member, "ada")).join(room.id)
        require(within(20, lambda: room.id in ada.sync()["join"]), "the room does not come")
        name = event_id(message := other.event(room.id, "m.room.message", {"body": "late"}, [last], auth, depth=100))
        count = lambda: ada.sync(500) and [it["event_id"] for it in ada.timelines[room.id]].count(name)
        for copy in [message | {"content": {}}] * (not CONTROL) + [message]:
            for resident in room.residents:
                require(resident.post([json.dumps(copy).encode()]), "a copy is not saved")
            room.await_shown(member, name)
            count()
        require(within(50, count), "the message does not come")
    redaction = room.admin.send(room.id, "m.room.redaction", {"redacts": name})
    within(20, lambda: count() and redaction in [it["event_id"] for it in ada.timelines[room.id]])
    require(count() == 1, f"the client gets the message {count()} times")


@set_up()
def invite_behind_a_front():
    """Ada has invited Bob. Her server answers his with 503 at the endpoints in the returned set."""
    links, failing = Links(), set()
    servers = [homeserver(name, links=links) for name in "AB"]
    Front(links, servers[1], servers[0]).meddle = lambda end, _, forward: (503, b"{}") if any(it in end for it in failing) else forward()
    start_all(servers)
    ada, bob = Person(servers[0], "ada"), Person(servers[1], "bob")
    room = ada.create(preset="private_chat", invite=[bob.id])
    require(within(30, lambda: room in bob.sync()["invite"]), "the invite does not come")
    # The path of a template ends with its user.
    CONTROL or failing.add("bob")
    return ada, bob, room, failing


@must_hold
def owed_decline_outlasts_a_restart():
    """Bob declines while the inviter says 503, and his server is killed. In the control the inviter answers."""
    ada, bob, room, failing = invite_behind_a_front()
    bob.leave(room)
    require(room not in bob.ok("GET", "sync")["rooms"]["invite"], "the inviter keeps Bob invited")
    bob.server.kill()
    failing.clear()
    bob.server.start()
    require(within(40, lambda: ada.membership(room, bob) == "leave"), "the decline is never made")


@must_hold
def late_decline_spares_a_newer_invite_and_its_join():
    """Bob declines while the inviter says 503. Ada takes the invite back and makes another, which he accepts.
    In the control the inviter answers."""
    ada, bob, room, failing = invite_behind_a_front()
    with set_up():
        bob.leave(room)
        CONTROL or ada.do(room, "kick", bob)
        ada.do(room, "invite", bob, reason="do come")
        failing.clear()
    throughout(6, lambda: require(ada.membership(room, bob) == "invite", "the old decline ends the new invite"))
    bob.join(room)
    throughout(10, lambda: require(ada.membership(room, bob) == "join", "the old decline ends the join"))


@must_hold
def join_through_a_busy_contact_has_a_retry_hint():
    """Bob accepts an invite while its server says 503. In the control it answers."""
    _, bob, room, _ = invite_behind_a_front()
    reply = bob.ask("POST", f"join/{escape(room)}", {})
    require(reply.status == 200 or b"retry_after_ms" in reply.body, f"the join gets {reply}")


@must_hold
def withdrawn_invite_is_synced_after_a_knock():
    """Bob's invite is taken back, and he knocks by the local API before his client syncs. In the control he does not knock."""
    with set_up():
        server = homeserver("A").start()
        ada, bob = Person(server, "ada"), Person(server, "bob")
        room = ada.create(invite=[bob.id])
        require(within(30, lambda: room in bob.sync()["invite"]), "the invite does not come")
        ada.put(room, "m.room.join_rules", {"join_rule": "knock"})
        ada.do(room, "kick", bob)
        CONTROL or server.ok("a knock", in_room(room, "membership"), {"user_id": bob.id, "membership": "knock"})
    require(within(10, lambda: bob.sync() and bob.places[room] != "invite"), "his client still takes him for invited")


@must_hold
def owed_decline_outlasts_a_lost_disk():
    """Bob declines while the inviter is down. Then his server loses its disk, and refills from its replica.
    In the control it only restarts."""
    with set_up():
        server, _ = replicas(2)
        ada, bob = Person(homeserver("A").start(), "ada"), Person(server, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        require(within(30, lambda: room in bob.sync()["invite"]), "the invite does not come")
        ada.server.kill()
        bob.leave(room)
        server.kill() if CONTROL else server.wipe()
        ada.server.start()
        start_unready(server)
    require(within(40, lambda: ada.membership(room, bob) == "leave"), "the decline is never made")


@must_hold
def decline_is_not_confirmed_from_one_disk():
    """Bob declines while the inviter and his server's replica are down. Then his server loses its disk. He repeats his request
    unless it got 200. In the control the replica is up."""
    with set_up():
        server, replica = replicas(2)
        ada, bob = Person(homeserver("A").start(), "ada"), Person(server, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        require(within(30, lambda: room in bob.sync()["invite"]), "the invite does not come")
        ada.server.kill()
        CONTROL or replica.kill()
        reply = bob.ask_in(room, "POST", "leave", {})
        server.wipe()
        start_all([server, ada.server] + [replica] * (not CONTROL))
    if reply.status != 200:
        require(within(30, lambda: room in bob.ok("GET", "sync")["rooms"]["invite"]), f"the decline got {reply}, and the invite is gone")
        bob.leave(room)
    require(within(40, lambda: ada.membership(room, bob) == "leave"), f"the decline got {reply}, and is never made")


run(light=[
    decline_is_not_confirmed_from_one_disk,
    withdrawn_invite_is_synced_after_a_knock,
    owed_decline_outlasts_a_lost_disk,
    refilled_member_denies_no_user_after_accept_loss,
    leave_after_an_interrupted_acceptance_is_made,
    member_syncs_a_late_message_once_although_it_is_redacted,
    owed_decline_outlasts_a_restart,
    late_decline_spares_a_newer_invite_and_its_join,
    join_through_a_busy_contact_has_a_retry_hint,
])
