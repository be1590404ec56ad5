"""What one of a room's notaries can do to a member, and whom that member turns to instead."""
import json
import time
from unittest import mock

from lib.federation import (
    ACCOMPLICE,
    HONEST,
    Server,
    escape,
    in_room,
    patiently,
    require_alike,
)
from lib.hostile import Hostile, canonical, event_id
from lib.joins import (
    NotarisedRoom,
    entry,
    join_status,
    name_witnesses,
    try_send,
)
from lib.marks import Liars, asks_for, rejudge
from lib.members import Front, Room
from lib.scenarios import (
    CONTROL,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    within,
)

WORDS = "the owner's words"


def content_of(server, room, event):
    reply = server.call(in_room(room, f"events/{escape(event)}"))
    return reply.json["content"] if reply.status == 200 else None


def member_beside_a_refusing_notary(passes_it_on):
    """The first of three notaries that is handed a message refuses it, and all later ones. The others are honest, and a little slower."""
    room, first = NotarisedRoom(), {}
    member = room.newcomer()

    def meddle(notary, endpoint, body, forward):
        if endpoint != "deliver" or b"m.room.message" not in body or CONTROL or "is over" in first:
            return None
        if first.setdefault("liar", notary) is not notary:
            return time.sleep(0.2)
        if passes_it_on:
            forward()
        return 200, json.dumps({"saved": 0, "refusal": "no", "is_invalid": passes_it_on}).encode()
    with set_up():
        for notary in room.witnesses:
            Front(room.links, member, notary).meddle = lambda *asked, notary=notary: meddle(notary, *asked)
        room.let_in(member)
    return room, member, first


@must_hold
def one_notary_cannot_silence_a_member():
    """One of three notaries refuses each of a member's messages. The other two would take them. In the control it is honest."""
    room, member, _ = member_beside_a_refusing_notary(passes_it_on=False)
    replies = []

    def is_sent():
        replies.append(try_send(member, room.id, {"body": "hello"}, txn_id=str(len(replies))))
        time.sleep(1)
        return replies[-1].status == 200
    require(within(45, is_sent), f"{len(replies)} sends in 45 s have all failed, the last with {replies[-1]}, at stage {join_status(member, room.id).get('stage')}")


@must_hold
def one_notary_cannot_double_a_member_s_message():
    """A notary calls a message invalid, and puts it into the room all the same. The retry must make no second. In the control it is honest."""
    room, member, first = member_beside_a_refusing_notary(passes_it_on=True)
    replies = [try_send(member, room.id, {"body": "only once"}, txn_id="a") for _ in range(3)]
    first["is over"] = True
    replies.append(patiently(10, lambda: try_send(member, room.id, {"body": "only once"}, txn_id="a")))
    time.sleep(3)
    count = room.admin.export(room.id).count(b"only once")
    require(count <= 1, f"one txn_id has made {count} events, with the answers {[it.status for it in replies]}")


@must_hold
def one_notary_cannot_have_an_acknowledged_message_dropped():
    """A notary and the feeder say that they have saved a message, and have not. That notary then calls it invalid, while the other two
    take nothing. Once those do, it must reach the room. In the control the notary only refuses it."""
    room, refusals, phase = NotarisedRoom(), [], {"is": "honest"}
    member, liar, feeder = room.newcomer(), room.witnesses[2], room.others[0]

    def meddle(server, endpoint, body):
        if phase["is"] == "pretending" and server is feeder and asks_for(endpoint, body) == "descent":
            return 200, b""
        if endpoint != "deliver" or phase["is"] == "honest":
            return None
        if server is not liar:
            return 403, b"{}"
        if phase["is"] == "pretending":
            return 200, b'{"saved":1}'
        refusals.append(server)
        return 200, json.dumps({"saved": 0, "refusal": "no", "is_invalid": not CONTROL}).encode()
    with set_up():
        for server in room.residents:
            Front(room.links, member, server).meddle = lambda endpoint, body, _, server=server: meddle(server, endpoint, body)
        room.let_in(member)
        phase["is"] = "pretending"
        message = member.say(room.id, txn_id="a", patience=30)
        phase["is"] = "refusing"
        require(within(60, lambda: refusals), "the message is not offered again")
        within(15, lambda: len(refusals) > 1)
        phase["is"] = "honest"
    require(within(60, lambda: content_of(room.admin, room.id, message)), "the acknowledged message never reaches the room")


@must_hold
def one_notary_cannot_hide_a_ban_from_its_renewal():
    """A member's user demotes a moderator, whose ban it must send again. The first notary that is asked for that moderator's bans
    lists none, and the others are a little slower. In the control it is honest."""
    room, first = NotarisedRoom(), {}
    member, moderator, troll = room.newcomer(), room.others[0], "@troll:elsewhere.example"

    def meddle(notary, endpoint):
        if endpoint == "banned" and not CONTROL:
            return (200, b"[]") if first.setdefault("liar", notary) is notary else time.sleep(0.05)
    with set_up():
        for notary in room.witnesses:
            Front(room.links, member, notary).meddle = lambda endpoint, *_, notary=notary: meddle(notary, endpoint)
        require_alike(room.residents, room.id, room.set_levels(users={member.user: 100, moderator.user: 50}))
        require_alike(room.residents, room.id, moderator.set_membership(room.id, troll, "ban"))
        room.settle()
        room.let_in(member)
        content = entry(room.admin, room.id, "m.room.power_levels").json["event"]["content"] | {"users": {member.user: 100}}
        member.send(room.id, "m.room.power_levels", content, state_key="")
    sender = lambda: entry(room.admin, room.id, "m.room.member", troll).json["event"]["sender"]
    require(within(30, lambda: sender() == member.user), "the ban is not sent again")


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
def one_notary_cannot_have_a_member_erase_the_owner_s_message():
    """A kicked moderator backdates a redaction, and the first notary whose mark the member gets knows of no kick. In the control it tells the truth."""
    room, first = NotarisedRoom(), {}
    hostile, auth, target = kicked_moderator(room)

    redaction = hostile.event(room.id, "m.room.redaction", {"redacts": target}, [target], auth)

    def lie(signer, question, answer):
        if event_id(redaction) in question.events and signer in room.witnesses and not CONTROL and first.setdefault("liar", signer) is signer:
            rejudge(question, answer, lambda event, _: event == event_id(redaction), "redacts_any")
    with set_up():
        liars = Liars(room, member := room.newcomer(), lie)
        room.let_in(member)
        require(content_of(member, room.id, target), "the member lacks the message")
        room.admin.post([canonical(redaction)])
        require_alike(room.residents, room.id, event_id(redaction))
        room.await_shown(member, room.admin.say(room.id))
        room.await_calm(member)
        require(all(content_of(it, room.id, target) for it in room.residents), "a resident obeys the redaction")
        liars.require_lies()
    time.sleep(2)
    require(content_of(member, room.id, target) != {}, "the member has erased a message that all residents keep")


@must_hold
def denied_server_gets_no_message_of_a_member():
    """The room's ACL denies the contact of four members on notaries. That server does nothing wrong, and a front only records.
    Their next messages must not go to it. In the control its user is banned too."""
    room, got = NotarisedRoom(), []
    denied, members = Server("D", [room.admin]), [room.newcomer() for _ in range(4)]
    denied.name = f"{ACCOMPLICE}:{denied.port}"  # an ACL knows no ports
    denied.user, denied.flags[1], denied.flags[3] = f"@d:{denied.name}", denied.name, f"0.0.0.0:{denied.port}"
    with set_up():
        room.links.attach(denied)
        denied.start().settle_in(room.id, [room.admin])
        room.others.insert(0, denied)
        with mock.patch("lib.members.HONEST", ACCOMPLICE):
            for member in members:
                Front(room.links, member, denied).meddle = lambda _, body, __: got.append(body)
        for member in members:
            room.let_in(member)
        if CONTROL:
            room.admin.set_membership(room.id, denied.user, "ban")
        acl = room.admin.send(room.id, "m.room.server_acl", {"allow": ["*"], "deny": [ACCOMPLICE]}, state_key="")
        for member in members:
            room.await_shown(member, acl)
        time.sleep(10)
        for member in members:
            room.await_calm(member)
    for number, member in enumerate(members * 2):
        member.say(room.id, f"the secret {number}")
        time.sleep(0.5)
    leaked = [it for it in range(8) if f"the secret {it}".encode() in b"".join(got)]
    require(not leaked, f"the members have handed the denied server {len(leaked)} of 8 later messages")


@must_hold
def one_notary_s_endless_list_silences_no_member():
    """One of three notaries always says that it has more of the member's transactions to list, and one honest one is a little slower.
    In the control it is honest."""
    room = NotarisedRoom()
    member = room.newcomer()

    def meddle(endpoint, _, forward):
        if endpoint != "sent" or CONTROL:
            return None
        status, body = forward()
        return status, json.dumps(json.loads(body) | {"has_more": True}).encode()
    with set_up():
        Front(room.links, member, room.witnesses[2]).meddle = meddle
        Front(room.links, member, room.witnesses[1]).meddle = lambda endpoint, *_: time.sleep(0.3 * (endpoint == "sent"))
        room.let_in(member)
    sent = patiently(50, lambda: try_send(member, room.id, {"body": "hello"}, txn_id="a"))
    require(sent.status == 200, f"after 50 s a send still gets {sent}, at stage {join_status(member, room.id).get('stage')}")


@must_hold
def one_notary_cannot_keep_a_member_s_user_from_scrolling():
    """One of three notaries answers late and wrongly which messages a ban hides. A user tries to scroll back every 21 seconds.
    The two others agree, and the member could also recompute the room. In the control that notary is honest."""
    room = NotarisedRoom()
    member, former = room.newcomer(), f"@former:{room.admin.name}"

    def lie(signer, question, answer):
        if question.bases or CONTROL:
            return
        time.sleep({room.witnesses[1]: 0.2, room.witnesses[2]: 0.03}.get(signer, 0))
        if signer is room.witnesses[2]:
            rejudge(question, answer, lambda *_: True, "hidden")
    with set_up():
        liars = Liars(room, member, lie)
        room.admin.set_membership(room.id, former, "join")
        room.admin.say(room.id, WORDS, sender=former)
        room.admin.set_membership(room.id, former, "ban")
        room.settle()
        room.let_in(member)
    for pause in 0, 21, 21, 21:
        time.sleep(pause)
        if (page := member.call(in_room(room.id, "messages?limit=20"))).status == 200:
            require(WORDS.encode() in page.body, "the page lacks a message")
            return liars.require_lies()
    require(False, f"after a minute a page still gets {page}, at stage {join_status(member, room.id).get('stage')}")


@must_hold
def member_of_one_family_of_notaries_can_spare_any_server():
    """A room's only notary has appointed two more. The one other resident dies, and the member's user must still be able to talk.
    In the control an appointed notary dies."""
    room = Room()
    with set_up():
        room.id = room.admin.create()
        for server in room.residents[1:]:
            server.settle_in(room.id, [room.admin])
        for server in room.witnesses[1:]:
            done = execute(program("roomstate"), "keys", "appoint", server.name, "--api", f"http://{HONEST}:{room.admin.api_port}")
            require(done.returncode == 0, done.stderr)
        time.sleep(3)
        room.settle()
        name_witnesses(member := room.newcomer(["--set=witnesses.notaries_from_entries=3"]), [])
        require(member.start().join(room.id, room.others).reached("verified"), "it cannot join")
        member.say(room.id)
        time.sleep(8)
        (room.witnesses[2] if CONTROL else room.others[0]).kill()
    sent = patiently(20, lambda: try_send(member, room.id, {"body": "hello"}, txn_id="a"))
    require(sent.status == 200, f"with all three notaries up, a send still gets {sent} after 20 s")


@must_hold
def one_notary_s_word_verifies_no_join_while_the_others_are_silent():
    """A newcomer reaches its contact and one of three notaries. It must check the history. In the control it reaches two."""
    room = NotarisedRoom()
    member = room.newcomer()
    room.links.separate([member], room.witnesses[1 + CONTROL:])
    join = member.start().join(room.id, room.others, patience=60)
    require(join.reached("verified"), f"it cannot join: {join}")
    require(join.last["basis"] == ("witnesses" if CONTROL else "history"), f"the join rests on {join.last.get('witnesses', 'the history')}")


run([
    one_notary_s_word_verifies_no_join_while_the_others_are_silent,
    denied_server_gets_no_message_of_a_member,
    one_notary_cannot_silence_a_member,
    one_notary_cannot_double_a_member_s_message,
    one_notary_cannot_have_an_acknowledged_message_dropped,
    one_notary_cannot_hide_a_ban_from_its_renewal,
    one_notary_cannot_have_a_member_erase_the_owner_s_message,
    one_notary_s_endless_list_silences_no_member,
    one_notary_cannot_keep_a_member_s_user_from_scrolling,
    member_of_one_family_of_notaries_can_spare_any_server,
])
