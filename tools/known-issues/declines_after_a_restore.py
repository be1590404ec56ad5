"""Owed declines and notices, while disks are put back or lost and rooms are deleted."""
import json
import time

from lib.clients import Person, accept_loss, homeserver
from lib.federation import patiently, start_all
from lib.hostile import Hostile, redacted, signature
from lib.joins import start_unready
from lib.operating import Operated, replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


def invited(home, server):
    ada, bob = Person(home, "ada"), Person(server, "bob")
    ada.do(room := ada.create(preset="private_chat"), "invite", bob)
    require(within(30, lambda: room in bob.sync()["invite"]), "no invite comes")
    return ada, bob, room


def restore(server, backup, person):
    server.restore(backup), accept_loss(server), patiently(20, person.try_to_log_in)


@must_hold
def owed_decline_ends_a_join_that_a_restore_has_forgotten():
    """Bob accepts an invite, and his server is put back to when it stood. He declines it while Ada's server is down.
    If that gets 200, he must be out of the room once her server is back. In the control he had not accepted."""
    home, server = homeserver("A"), Operated("B", clients=True)
    with set_up():
        start_all([home, server])
        _, bob, room = invited(home, server)
        backup = server.backup()
        CONTROL or bob.join(room, home)
        home.kill()
        restore(server, backup, bob)
        reply = patiently(20, lambda: bob.ask_in(room, "POST", "leave", {}))
        require(reply.status != 401, "he is logged out")
        home.start()
    require(reply.status != 200 or within(45, lambda: home.membership(room, bob.id) == "leave"), "the leave got 200, and he stays in the room")


@must_hold
def restored_decline_spares_a_later_join():
    """Bob declines while Ada's server is down. Later he is invited again and joins. His server is put back to when the decline was owed.
    In the control it is only restarted."""
    home, server = homeserver("A"), Operated("B", clients=True)
    with set_up():
        start_all([home, server])
        ada, bob, room = invited(home, server)
        home.kill()
        bob.leave(room)
        backup = server.backup()
        home.start()
        require(within(45, lambda: home.membership(room, bob.id) == "leave"), "the decline is not made")
        ada.do(room, "invite", bob, reason="do come")
        require(within(30, lambda: room in bob.sync()["invite"]), "no second invite comes")
        bob.join(room, home)
        server.restart() if CONTROL else restore(server, backup, bob)
    throughout(20, lambda: require(home.membership(room, bob.id) == "join", "the old decline ends the later join"))


@must_hold
def owed_decline_outlasts_the_deletion_of_its_room():
    """Bob has left a room, and is invited again. He declines while Ada's server is down, and his operator deletes the room,
    by force since that server cannot show that it has his leave. The decline must still be made. In the control nobody deletes."""
    home, server = homeserver("A"), Operated("B", clients=True)
    with set_up():
        start_all([home, server])
        ada, bob, room = invited(home, server)
        bob.join(room, home), bob.leave(room)
        require(within(30, lambda: home.membership(room, bob.id) == "leave"), "the leave does not arrive")
        bob.sync()
        ada.do(room, "invite", bob, reason="do come")
        require(within(30, lambda: room in bob.sync()["invite"]), "no second invite comes")
        home.kill()
        bob.leave(room)
        CONTROL or server.do("delete-room", room, "--force")
        time.sleep(5)  # for an offer to fail
        home.start()
    require(within(45, lambda: home.membership(room, bob.id) == "leave"), "the decline is never made")


@set_up()
def kick_that_is_not_told(server):
    """Invites a Matrix server's user, and takes that back while that server takes no transactions.
    Returns the room, and what lets it take them and says whether it is then told."""
    other, room, told, is_up = Hostile(), server.create("invite"), [], []
    other.agent, other.stock_reply = "Synapse", (503, {}, b"{}")

    def answer(path, request):
        if "/invite/" in path:
            event = json.loads(request)["event"]
            event["signatures"][other.name] = {other.key_id: signature(other.key, redacted(event))}
            return {"event": event}
        if "/send/" in path and is_up:
            told.extend(it for it in json.loads(request)["pdus"] if it["content"].get("membership") == "leave")
            return {"pdus": {}}
    other.answer = answer
    server.set_membership(room, other.user, "invite")
    server.set_membership(room, other.user, "leave")
    return room, lambda: is_up.append(True) or within(45, lambda: told)


@must_hold
def notice_of_a_kick_outlasts_a_lost_disk():
    """An invite is taken back while the invited Matrix server is out of reach. The inviter loses its disk, and refills from its replica.
    In the control it only restarts."""
    start_all(group := replicas("AR"))
    _, is_told = kick_that_is_not_told(server := group[0])
    server.kill() if CONTROL else server.wipe()
    start_unready(server)
    require(is_told(), "the invited server is never told")


@must_hold
def deletion_counts_the_notice_of_a_kick():
    """An invite is taken back while the invited Matrix server is out of reach, and the room is deleted, unforced. That must be refused
    until the server is told. In the control that comes first."""
    room, is_told = kick_that_is_not_told(server := Operated("A").start())
    CONTROL or server.command("delete-room", room)
    require(is_told(), "the invited server is never told")
    server.do("delete-room", room)


run([owed_decline_ends_a_join_that_a_restore_has_forgotten, restored_decline_spares_a_later_join,
     owed_decline_outlasts_the_deletion_of_its_room,
     notice_of_a_kick_outlasts_a_lost_disk, deletion_counts_the_notice_of_a_kick], seconds=240)
