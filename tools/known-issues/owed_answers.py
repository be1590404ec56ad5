"""Invites and declines that are owed, and what happens meanwhile."""
import os
import time

from lib.clients import Person, homeserver, replicas
from lib.federation import API, require_alike, start_all
from lib.gaps import Home, pause, resume
from lib.members import Front, Links
from lib.outside import person
from lib.scenarios import (
    CONTROL,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
    throughout,
    within,
)


def listed(server):
    return [it["user_id"] for it in server.ok("the invites", f"{API}/invites").json["invites"]]


@must_hold
def owed_decline_closes_no_later_invite():
    """Bob declines while his inviter is down, and his server's clock is two minutes fast. The clock is put right, and another server's
    user invites him. In the control the clock is right throughout."""
    with set_up():
        host, inviter, server = homeserver("H"), homeserver("A"), homeserver("B")
        library = execute("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").stdout.strip()
        clock = {"LD_PRELOAD": library, "FAKETIME": "+0" if CONTROL else "+2m", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        with open(server.log, "ab") as log:
            server.process = spawn([program("roomstate"), "serve", *server.flags], stdout=log, stderr=log, env=os.environ | clock)
        start_all([host, inviter])
        server.require_ready()
        owner, ada, bob = Person(host, "owner"), Person(inviter, "ada"), Person(server, "bob")
        room = owner.create(power_level_content_override={"invite": 0})
        inviter.settle_in(room, [host])
        ada.join(room)
        ada.do(room, "invite", bob)
        require_alike([host, inviter], room, ada.say(room))
        require(within(30, lambda: room in bob.sync(500)["invite"]), "the invite does not come")
        inviter.kill(), host.kill()
        bob.leave(room)
        server.kill()
        start_all([server, host])
        owner.do(room, "invite", bob, reason="do come")
    time.sleep(40)
    require(owner.membership(room, bob) == "invite", "the room has lost the new invite")
    require(listed(server), "the room has Bob as invited, and his server has dropped that invite")


@must_hold
def retried_kick_of_an_owed_invite_succeeds():
    """Ada takes an owed invite back while her server's replica is down, and repeats that once it is up. In the control it stays up."""
    with set_up():
        server, replica = replicas(2)
        ada, away = Person(server, "ada"), homeserver("B").user
        room = ada.create(preset="private_chat", invite=[away])
        CONTROL or replica.kill()
        reply = ada.ask_in(room, "POST", "kick", {"user_id": away})
        CONTROL or replica.start()
    reply.status == 200 or ada.do(room, "kick", away)


@must_hold
def slow_owed_invite_undoes_no_ban():
    """Bob's server is paused while it is sent an owed invite. Ada bans and unbans him meanwhile. In the control it is not paused."""
    with set_up():
        server, away = homeserver("A").start(), homeserver("B").start()
        ada, bob = Person(server, "ada"), Person(away, "bob")
        away.kill()
        room = ada.create(preset="private_chat", invite=[bob.id])
        server.kill(), away.start(), CONTROL or pause(away), server.start()
        time.sleep(7)
        ada.do(room, "ban", bob)
        ada.do(room, "unban", bob)
        resume(away)
    throughout(15, lambda: require(ada.membership(room, bob) == "leave", "the late invite replaces the unban"))


@must_hold
def owed_invite_whose_answer_was_lost_stays_declined():
    """Bob's server gets the invites of a new room, and its answers are lost. Bob declines. In the control no answer is lost."""
    with set_up():
        links = Links()
        server, away = homeserver("A", links=links), homeserver("B", links=links)
        lose_answers_to_invites(front := Front(links, server, away))
        start_all([server, away])
        ada, bob = Person(server, "ada"), Person(away, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        declines = lambda: room in bob.sync(500)["invite"] and bob.ask_in(room, "POST", "leave", {}).status == 200
        require(within(60, declines), "the invite does not come, or cannot be declined")
        front.meddle = lambda *_: None
    throughout(20, lambda: require(room not in bob.sync()["invite"], "the invite that Bob has declined comes again"))


def lose_answers_to_invites(front):
    front.meddle = lambda _, body, forward: not CONTROL and b"invite_room_state" in body and forward() and (502, b"")


@must_hold
def decline_outlasts_its_refusal_and_restarts():
    """The same, but Bob's server is out of reach for retries until the inviter has refused the decline for good, and both are restarted.
    An invite that Ada then asks for must come."""
    with set_up():
        links = Links()
        server, away = homeserver("A", links=links), homeserver("B", links=links)
        lose_answers_to_invites(front := Front(links, server, away))
        start_all([server, away])
        ada, bob = Person(server, "ada"), Person(away, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        require(within(30, lambda: room in bob.sync(500)["invite"]), "the invite does not come")
        front.meddle = lambda _, body, __: b"invite_room_state" in body and (502, b"")
        bob.leave(room)
        time.sleep(45)
        server.kill(), away.kill()
        front.meddle = lambda *_: None
        start_all([server, away])
    throughout(25, lambda: require(room not in bob.sync()["invite"], "the invite that Bob has declined comes again"))
    ada.do(room, "invite", bob)
    require(within(30, lambda: room in bob.sync(500)["invite"]), "a new invite does not come")


@must_hold
def owed_invite_stays_declined_on_synapse():
    """Bob's server is a Synapse, which knows nothing of retries."""
    with set_up():
        links, home = Links(), Home().start()
        server = homeserver("A", links=links)
        lose_answers_to_invites(front := Front(links, server, home))
        ada, bob = Person(server.start(), "ada"), person(home, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        membership = lambda: home.rows("select membership from local_current_membership where user_id = ?", bob.id)
        require(within(30, lambda: membership() == [("invite",)]), "the invite does not come")
        bob.leave(room)
        front.meddle = lambda *_: None
    throughout(20, lambda: require(membership() == [("leave",)], "the invite that Bob has declined comes again"))


run([decline_outlasts_its_refusal_and_restarts, owed_invite_stays_declined_on_synapse, owed_decline_closes_no_later_invite,
     retried_kick_of_an_owed_invite_succeeds, slow_owed_invite_undoes_no_ban, owed_invite_whose_answer_was_lost_stays_declined], seconds=180)
