"""Messages that are hidden for a time, and what readers get meanwhile and afterwards."""
import signal
import time

from lib.clients import Person, bodies, homeserver
from lib.federation import Network, require_alike, start_all
from lib.joins import entry, files_with, start_unready
from lib.members import Front, Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within

JOIN_RULES = "m.room.join_rules"


@set_up()
def two_residents():
    """Ada's room on A, which Bob has joined from B. B has a further user, and so stays in the room."""
    network, servers = Network(), [homeserver("A"), homeserver("B")]
    network.attach(*servers)
    start_all(servers)
    ada, bob = Person(servers[0], "ada"), Person(servers[1], "bob")
    room = ada.create()
    servers[1].settle_in(room, servers[:1])
    return network, ada, bob, room


def await_membership(person, room, other, membership):
    require(within(30, lambda: person.membership(room, other) == membership), f"{person} does not see the {membership} of {other}")


def require_sync_like_pages(person, room):
    def check():
        rooms = person.sync()
        person.was_limited |= rooms["join"].get(room, {}).get("timeline", {}).get("limited", False)
        synced, paged = bodies(person.timelines[room]), bodies(person.scroll(room))[::-1]
        require(person.was_limited or set(paged) <= set(synced), f"the pages have {paged}, and the syncs, none limited, {synced}")
    person.was_limited = False
    eventually(5, check)


@must_hold
def message_beside_a_ban_is_synced_once_its_sender_is_back():
    """Bob speaks beside his ban. Later he is unbanned and joins again. In the control he stays out."""
    with set_up():
        network, ada, bob, room = two_residents()
        bob.join(room)
        await_membership(ada, room, bob, "join")
        network.cut_off(bob.server)
        ada.do(room, "ban", bob)
        evading = bob.say(room, "evades the ban")
        network.heal()
        require_alike([ada.server, bob.server], room, evading, 60)
        ada.say(room, "merged")
        ada.sync()
        require(bodies(ada.scroll(room)) == ["merged"], "the message is not hidden")
        ada.do(room, "unban", bob)
        require_alike([ada.server, bob.server], room, ada.say(room, "unbanned"), 60)
        if not CONTROL:
            bob.join(room)
            await_membership(ada, room, bob, "join")
    require_sync_like_pages(ada, room)


@must_hold
def message_of_a_lost_join_is_synced_once_it_counts():
    """Bob joins and speaks while Ada closes the room, so his join loses. She invites him, and he joins. In the control he does not."""
    with set_up():
        network, ada, bob, room = two_residents()
        network.cut_off(bob.server)
        ada.put(room, JOIN_RULES, {"join_rule": "invite"})
        bob.join(room)
        said = bob.say(room, "hello all")
        network.heal()
        require_alike([ada.server, bob.server], room, said, 60)
        require_alike([ada.server, bob.server], room, ada.say(room, "merged"), 60)
        ada.sync()
        require(ada.membership(room, bob) is None, "the join has not lost")
        if not CONTROL:
            ada.do(room, "invite", bob)
            bob.join(room)
            await_membership(ada, room, bob, "join")
    require_sync_like_pages(ada, room)


@must_hold
def restarted_resident_hands_out_no_redacted_words():
    """A topic is redacted while a resident is down. That restarts, fetches the redaction, and waits ten seconds for a hung
    server. Meanwhile a newcomer joins after the redaction, and gets its state from that resident, since the others are busy.
    It must not give or keep the words. In the control it joins once that resident is ready."""
    room, words = Room("F G H"), "a secret topic"
    contact, restarted, hung = room.others
    with set_up():
        member = room.newcomer()
        for resident in *room.witnesses, contact:
            Front(room.links, member, resident).meddle = lambda endpoint, *_: (429, b"{}") if endpoint == "chunk" else None
        room.links.separate([member], [hung])
        member.start()
        topic = room.admin.send(room.id, "m.room.topic", {"topic": words}, state_key="")
        room.settle()
        restarted.kill()
        hung.process.send_signal(signal.SIGSTOP)
        require_alike([*room.witnesses, contact], room.id, room.admin.send(room.id, "m.room.redaction", {"redacts": topic}))
        time.sleep(2)
        start_unready(restarted)
        restarted.require_ready(40) if CONTROL else time.sleep(1)
        join = member.join(room.id, [contact, restarted], "whole_state")
        require(join.reached("whole_state"), f"the join: {join}")
        hung.process.send_signal(signal.SIGCONT)
        restarted.require_ready()
        room.settle()
        room.await_calm(member)
        require(within(20, lambda: not any(files_with(it, words) for it in room.residents)), "a resident keeps the words")
    gives_words = lambda: words.encode() in entry(member, room.id, "m.room.topic").body
    require(within(20, lambda: not gives_words() and not files_with(member, words)),
            f"every resident has erased the words. The member's `entry` has them: {gives_words()}. Its files: {files_with(member, words)}")


run([message_beside_a_ban_is_synced_once_its_sender_is_back, message_of_a_lost_join_is_synced_once_it_counts,
     restarted_resident_hands_out_no_redacted_words], seconds=180)
