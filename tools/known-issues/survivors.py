"""Surviving replicas, handovers, lost names and deletions, each beside one more fault."""
import http.client
import json
import signal
import time

from lib import clients
from lib.clients import Person, become_member, homeserver, replicas
from lib.federation import (
    ACCOMPLICE,
    API,
    HONEST,
    escape,
    exchange,
    patiently,
    require_alike,
    start_all,
)
from lib.hostile import Hostile, new_key, policy_signature, public
from lib.members import Links
from lib.operating import Operated
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    must_hold,
    require,
    run,
    set_up,
    within,
)

SILENCE_S = 5
SHORT_SILENCE = f"--set=limits.replica_silence_ms={SILENCE_S}000"


def outlive_two_replicas():
    """Two of three replicas are down for longer than `replica_silence_ms`. One comes back with its disk, and in the control both."""
    with set_up():
        survivor, second, third = replicas(3, flags=[SHORT_SILENCE])
        ada = Person(survivor, "ada")
        said = ada.say(room := ada.create())
        second.kill()
        third.kill()
        time.sleep(SILENCE_S + 2)
        for server in [second, third][:1 + CONTROL]:
            server.launch()
        require(within(30, lambda: second.call("/health").status == 200), "the second replica does not start")
    return survivor, ada, room, said


def survivor_syncs_once_one_replica_is_back():
    """Two of three replicas were down, and one is back. The one that ran throughout must answer a sync. In the control both are back."""
    _, ada, room, _ = outlive_two_replicas()
    reply = patiently(30, lambda: ada.ask("GET", "sync"))
    require(reply.status == 200 and room.encode() in reply.body, f"30 s after one replica is back, /sync gets {reply}")


@must_hold
def survivor_answers_once_one_replica_is_back():
    """Two of three replicas were down, and one is back. The one that ran throughout must give the state at an old event.
    In the control both are back."""
    survivor, ada, room, said = outlive_two_replicas()
    reply = patiently(30, lambda: survivor.state(room, said))
    require(reply.status == 200, f"30 s after one replica is back, the state at an old event gets {reply}, "
                                 f"/sync {ada.ask('GET', 'sync').status}, and a backup {survivor.call(f'{API}/backup').status}")


@must_hold
def ban_of_a_talking_user_has_the_policy_server_s_signature():
    """A local user goes on talking while the policy server, which signs everything, signs that user's ban. The ban must be sent
    with that signature. In the control the user is quiet."""
    def sign(path, request):
        if path.endswith("/sign"):
            event = {name: it for name, it in json.loads(request).items() if name != "unsigned"}
            if event["content"].get("membership") == "ban" and not CONTROL:
                Background(bob.try_to_say, room).join(5)
            return {policy.name: policy_signature(key, event)}
        return "/send/" in path and {"pdus": {"$taken": {}}}

    with set_up():
        server, policy, key = homeserver("A").start(), Hostile(ACCOMPLICE), new_key()
        ada, bob, policy.agent, policy.answer = Person(server, "ada"), Person(server, "bob"), "Synapse/1", sign
        bob.join(room := ada.create())
        policy.become_member(server, room)
        ada.put(room, "m.room.policy", {"via": policy.name, "public_keys": {"ed25519": public(key)}})
        bob.say(room)
    ada.do(room, "ban", bob)
    [ban] = [it for it in map(json.loads, server.export(room).splitlines()) if it["content"].get("membership") == "ban"]
    require(policy.name in ban["signatures"], "the ban got 200, and went out without the policy server's signature")


@must_hold
def kick_unlocks_no_account_with_a_lost_name():
    """After a restore, a stranger registers a lost name, joins that user's private room as a member, and is locked out. The
    room's owner kicks the name. The stranger must still not read the room. In the control nobody kicks."""
    with set_up():
        owner = homeserver("B")
        feeder, server = homeserver("F", [owner]), Operated("A", [owner], [owner], clients=True)
        start_all([owner, feeder, server])
        backup, ada, bob = server.backup(), Person(server, "ada"), Person(owner, "bob")
        room, server.user = bob.create(preset="private_chat"), ada.id
        for user in ada, feeder.user:
            bob.do(room, "invite", user)
        feeder.settle_in(room, [owner])
        become_member(server, room, feeder)
        ada.await_event(room, bob.say(room, "the secret"))
        server.restore(backup)
        server.do("accept-loss")
        clients.TOKEN = "a-new-token-after-the-loss"
        server.flags.append(f"--set=client.registration_token={clients.TOKEN}")
        server.restart()
        server.require_ready()
        thief = Person(server, "ada")
        become_member(server, room, feeder)
        read = lambda: thief.ask_in(room, "GET", "messages", dir="b", limit=50).body + thief.ask(
            "GET", "sync", filter={"room": {"include_leave": True}}).body
        require(within(20, lambda: b"returned_names" in read()), "the new account is not locked")
        bob.say(room, "another secret")
        if not CONTROL:
            bob.do(room, "kick", ada)
    within(15, lambda: b"secret" in read())
    require(b"secret" not in read(), f"after the kick the stranger reads {[it for it in ('the secret', 'another secret') if it.encode() in read()]}")


@must_hold
def waiting_pages_hold_up_no_sync():
    """The residents of one of a user's rooms hang. The user's client asks for 16 pages of that room.
    The user's sync must still bring the news of a healthy room. In the control the residents answer."""
    with set_up():
        owner = homeserver("A")
        feeder, member = homeserver("F", [owner]), homeserver("M", [owner], [owner])
        start_all([owner, feeder, member])
        mia, room = Person(member, "mia"), owner.create()
        member.user, own = mia.id, mia.create()
        feeder.settle_in(room, [owner])
        become_member(member, room, feeder)
        mia.sync()
        for server in [owner, feeder] * (not CONTROL):
            server.process.send_signal(signal.SIGSTOP)
        for _ in range(16):
            Background(lambda: mia.ask_in(room, "GET", "messages", dir="b"))
        time.sleep(2)
        mia.say(own, "news")
    reply = mia.ask("GET", "sync", since=mia.since, timeout=12)
    require(b"news" in reply.body, f"a sync gets {reply} in 12 s")


@must_hold
def new_resident_denies_none_of_its_acknowledged_events():
    """A member acknowledges a topic. Its witness and its feeder go down, and it is asked to become a resident through a server
    that lags. It must give that topic, or refuse. In the control that server does not lag."""
    with set_up():
        links = Links()
        owner = homeserver("A", links=links)
        feeder, lagging = (homeserver(label, [owner], links=links) for label in "FG")
        member = homeserver("M", [owner], [owner], links=links)
        start_all([owner, feeder, lagging, member])
        ada, mia = Person(owner, "ada"), Person(member, "mia")
        room, member.user = ada.create(), mia.id
        ada.set_level(room, mia, 50)
        ada.put(room, "m.room.topic", {"topic": "old"})
        for server in feeder, lagging:
            server.settle_in(room, [owner])
        require_alike([owner, feeder, lagging], room)
        become_member(member, room, feeder)
        require_alike([owner, lagging], room, mia.say(room))
        if not CONTROL:
            links.cut_off(lagging)
        mia.await_event(room, ada.say(room))
        mia.await_event(room, topic := mia.put(room, "m.room.topic", {"topic": "new"}))
        require_alike([owner] + [lagging] * CONTROL, room, topic)
        owner.kill()
        feeder.kill()
        links.heal()
    within(55, lambda: member.join(room, [lagging], "resident", 10).reached("resident"))
    reply = mia.ask_in(room, "GET", "state/m.room.topic/")
    require(reply.status == 503 or b'"new"' in reply.body, f"the server that has acknowledged the new topic gives {reply}")


@must_hold
def deletion_destroys_no_undelivered_ban():
    """While the room's other resident is down, its last user is banned, and the room is deleted without force. Either the deletion
    is refused, or that resident learns of the ban. In the control it is up."""
    with set_up():
        owner, other = homeserver("A"), homeserver("B")
        start_all([owner, other])
        other.settle_in(room := owner.create(), [owner])
        require_alike([owner, other], room, other.say(room))
        time.sleep(4)  # for the owner to note the resident
        if not CONTROL:
            other.kill()
        owner.say(room, "sent while B's user is joined")
        owner.set_membership(room, other.user, "ban")
        if CONTROL:
            require(within(20, lambda: other.membership(room, other.user) == "ban"), "the ban does not arrive")
    if exchange(http.client.HTTPConnection(HONEST, owner.api_port, timeout=60), "DELETE", f"{API}/rooms/{escape(room)}", None).status == 200:
        if not CONTROL:
            other.start()
        require(within(15, lambda: other.membership(room, other.user) == "ban"), "the deletion got 200, and destroyed a message and a ban")


@must_hold
def damaged_key_does_not_destroy_its_sound_copy():
    """On default settings the signing key's file is damaged. The notes have a sound copy, which a start must not destroy.
    In the control the server is only restarted."""
    with set_up():
        server = homeserver("A")
        del server.flags[(at := server.flags.index("--signing-key")):at + 2]
        server.start().create()
        server.kill()
        key = (file := server.data / "signing.key").read_text()
        if not CONTROL:
            file.write_bytes(bytes(len(key)))
        server.start()
    require(any(it.read_text() == key for it in FOLDER.rglob("signing.key*")), "the start has made a new key, and written it over the copy")


run([survivor_answers_once_one_replica_is_back, ban_of_a_talking_user_has_the_policy_server_s_signature,
     kick_unlocks_no_account_with_a_lost_name, waiting_pages_hold_up_no_sync, new_resident_denies_none_of_its_acknowledged_events,
     deletion_destroys_no_undelivered_ban, damaged_key_does_not_destroy_its_sound_copy, survivor_syncs_once_one_replica_is_back])
