"""Redactions that cannot be judged yet, on residents and on members."""
import contextlib
import time
from urllib.request import urlopen

from lib.clients import Person, become_member, homeserver
from lib.federation import (
    HONEST,
    escape,
    in_room,
    require_alike,
)
from lib.hostile import Hostile, canonical, event_id
from lib.joins import (
    Reader,
    files_with,
)
from lib.marks import Liars, put_off_redactions
from lib.members import Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

WORDS = "the owner's words"




def content_of(server, room, event):
    reply = server.call(in_room(room, f"events/{escape(event)}"))
    return reply.json["content"] if reply.status == 200 else None


@set_up()
def kicked_moderator(room):
    """A hostile moderator is kicked by another, who then loses its power. Returns it, its old auth events, and a message from before."""
    hostile, moderator, admin = Hostile(), room.witnesses[1], room.admin
    join, _ = hostile.become_member(admin, room.id)
    levels = room.set_levels(users={moderator.user: 100, hostile.user: 50})
    require_alike(room.residents, room.id, target := admin.say(room.id, WORDS))
    require_alike(room.residents, room.id, moderator.set_membership(room.id, hostile.user, "leave"))
    room.set_levels(users={hostile.user: 50}, invite=1)
    room.settle()
    return hostile, [levels, join], target


@must_hold
def kicked_moderator_s_waiting_redaction_hides_nothing():
    """A kicked moderator undoes its kick with a reset, so its redactions of others' events are ignored. It sends one with a parent
    that does not exist, and is then banned. In the control it leaves that parent out."""
    room = Room()
    hostile, auth, target = kicked_moderator(room)
    with set_up():
        room.admin.post([canonical(fork := hostile.message(room.id, [target], auth))])
        room.admin.post([canonical(hostile.message(room.id, [event_id(fork), room.admin.say(room.id)], auth))])
        room.settle()
        require(room.admin.membership(room.id, hostile.user) == "join", "the kick is not reset")
    parents = [room.admin.say(room.id)] + ["$" + "A" * 43] * (not CONTROL)
    redaction = hostile.event(room.id, "m.room.redaction", {"redacts": target}, parents, auth)
    for resident in room.residents:
        hostile.push(resident, [redaction])
    require_alike(room.residents, room.id, room.admin.set_membership(room.id, hostile.user, "ban"))
    time.sleep(30)
    blank = [str(it) for it in room.residents if not content_of(it, room.id, target)]
    require(not blank, f"{blank} give the owner's message without content")


class Hiding:
    """A moderator's redaction waits for its parent, which is that moderator's leave. So it will be rejected."""

    @set_up()
    def __init__(self, room):
        self.room, self.hostile = room, Hostile()
        join, _ = self.hostile.become_member(room.admin, room.id)
        self.auth = [room.set_levels(users={self.hostile.user: 50}), join]
        room.settle()

    @set_up()
    def begin(self, meanwhile=lambda: None):
        room, hostile = self.room, self.hostile
        self.target = room.admin.say(room.id, WORDS)
        require_alike(room.residents, room.id, self.target)
        meanwhile()
        self.leave = hostile.event(room.id, "m.room.member", {"membership": "leave"}, [self.target], self.auth, state_key=hostile.user)
        self.redaction = hostile.event(room.id, "m.room.redaction", {"redacts": self.target}, [event_id(self.leave)], self.auth)
        for resident in room.residents:
            hostile.push(resident, [self.leave] * CONTROL + [self.redaction])
        is_hidden = lambda: all(content_of(it, room.id, self.target) == {} for it in room.residents)
        require(CONTROL or within(30, is_hidden), "the message is not hidden")

    @set_up()
    def end(self):
        room = self.room
        for resident in room.residents:
            self.hostile.push(resident, [self.leave])
        require(within(20, lambda: all(content_of(it, room.id, self.target) for it in room.residents)), "the residents do not show it again")
        room.settle()


@must_hold
def reader_gets_what_a_rejected_redaction_had_hidden():
    """A client of a resident reads the message while it is hidden. It must come again with its content. The control is as above."""
    room = Room()
    it = Hiding(room)
    reader = Reader(room.admin, room.id)
    it.begin()
    reader.read()
    it.end()
    has_it = lambda: reader.read() and (WORDS in str(reader.items) or reader.was_limited)
    require(within(15, has_it), "the message came without content, and does not come again")


def client_of(room):
    """A user of a further resident."""
    server = homeserver("C", links=room.links).start()
    server.settle_in(room.id, room.others)
    (ada := Person(server, "ada")).join(room.id)
    room.residents = [*room.residents, server]
    return ada


def ends_with_words(ada, room, target):
    """Whether a client's last copy of an event is whole. It must not get one twice without `limited`."""
    had = [it["event_id"] for it in ada.timelines.get(room, [])].count(target)
    timeline = ada.sync(500)["join"].get(room, {}).get("timeline", {})
    copies = [it for it in ada.timelines.get(room, []) if it["event_id"] == target]
    require(not had or len(copies) == had or timeline["limited"], "the message comes a second time, without `limited`")
    return copies and WORDS in str(copies[-1])


@must_hold
def client_gets_what_a_rejected_redaction_had_hidden():
    """A Matrix client syncs, for the first time, while a message is hidden. Another has had it before. Both must end with its
    words, across a restart. In the control the redaction is rejected at once."""
    room = Room()
    with set_up():
        ada = client_of(room)
        early = Person(ada.server, "ada", register=False)
        early.token = ada.token
    it = Hiding(room)
    it.begin(lambda: require(within(30, lambda: ends_with_words(early, room.id, it.target)), "the message does not come"))
    with set_up():
        ada.filter = {"room": {"timeline": {"limit": 50}}}
        require(within(30, lambda: ada.sync(500) and room.id in ada.timelines), "the room does not come")
        require(CONTROL or WORDS not in str(ada.timelines), "the message is not hidden")
    it.end()
    ada.server.kill()
    ada.server.start()
    for client in ada, early:
        require(within(40, lambda client=client: ends_with_words(client, room.id, it.target)), "the client keeps the message without its content")


def export(room, query):
    def ask():
        with contextlib.suppress(OSError), urlopen(f"http://{HONEST}:{room.admin.api_port}{in_room(room.id, 'export' + query)}", timeout=30) as answer:
            return answer.read().decode(), answer.headers
    require(exported := within(30, ask), "the room is not exported")
    return exported


@must_hold
def next_export_has_what_a_rejected_redaction_had_hidden():
    """The operator exports while a message is hidden, and carries on from there once it is shown again. The control is as above."""
    room = Room()
    it = Hiding(room)
    it.begin()
    with set_up():
        first, headers = export(room, "")
    require(WORDS in first or headers["Roomstate-Waiting"] != "0", "the export lacks content, and passes for whole")
    it.end()
    require(WORDS in first + export(room, f"?after={headers['Roomstate-Next']}")[0], "neither export has the message's content")


class Unjudged:
    """A moderator redacts a message that a member's client has, while the witnesses put off judging that."""

    @set_up()
    def __init__(self):
        room = self.room = Room()
        room.set_levels(users={room.witnesses[1].user: 50})
        room.settle()
        self.member, self.is_busy = homeserver("M", [room.admin], room.witnesses, links=room.links), False
        liars = Liars(room, self.member, lambda _, *said: self.is_busy and put_off_redactions(*said))
        become_member(self.member.start(), room.id, room.others[0])
        self.ada = Person(self.member, "ada")
        self.ada.join(room.id)
        self.ada.await_event(room.id, target := room.others[0].say(room.id, WORDS))
        self.ada.sync()
        self.is_busy = not CONTROL
        self.redaction = room.witnesses[1].send(room.id, "m.room.redaction", {"redacts": target})
        require_alike(room.residents, room.id, self.redaction)
        room.await_shown(self.member, room.admin.say(room.id))
        self.ada.sync(1000)
        liars.require_lies()

    def is_client_told(self):
        timelines = [it.get(self.room.id, {}).get("timeline", {}) for it in self.ada.sync(1000).values()]
        return any(it.get("limited") for it in timelines) or self.redaction in [it["event_id"] for it in self.ada.timelines[self.room.id]]


@must_hold
def client_gets_a_redaction_that_was_unjudged_at_the_step_to_resident():
    """The member then becomes a resident. In the control the witnesses answer at once."""
    it = Unjudged()
    with set_up():
        it.member.settle_in(it.room.id, it.room.others)
    it.is_busy = False
    require(within(20, it.is_client_told), "the client gets neither the redaction nor `limited`, and so shows the words for good")


@must_hold
def member_that_has_left_obeys_a_redaction_that_was_unjudged():
    """The member's users then leave, and the witnesses answer again. In the control they do so at once."""
    it = Unjudged()
    with set_up():
        it.member.set_membership(it.room.id, it.member.user, "leave")
        it.ada.leave(it.room.id)
        time.sleep(3)
    it.is_busy = False
    if not within(40, lambda: not files_with(it.member, WORDS)):
        is_served = WORDS.encode() in it.member.call(in_room(it.room.id, "timeline?limit=100")).body
        require(False, f"after 40 s the words are in {files_with(it.member, WORDS)}, and {'' if is_served else 'not '}in its timeline")


run([kicked_moderator_s_waiting_redaction_hides_nothing, reader_gets_what_a_rejected_redaction_had_hidden,
     client_gets_what_a_rejected_redaction_had_hidden, next_export_has_what_a_rejected_redaction_had_hidden,
     client_gets_a_redaction_that_was_unjudged_at_the_step_to_resident, member_that_has_left_obeys_a_redaction_that_was_unjudged], seconds=180)
