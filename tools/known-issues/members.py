"""The verified join, and the member servers that it makes."""
import base64
import hashlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

from lib.federation import API, BUSY, Server, escape, in_room, patiently, require_alike
from lib.hostile import Hostile, canonical, event_id, now_ms
from lib.joins import (
    NotarisedRoom,
    Reader,
    await_removal,
    entry,
    files_with,
    fill_timeline,
    forget_join,
    join_as,
    join_status,
    keep_talking,
    many_rooms,
    name_witnesses,
    replace_residents,
    standing,
    start_unready,
    try_send,
    user_of,
)
from lib.marks import Liars, asks_for, rejudge
from lib.members import Front, Room
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

WORDS = "words-to-be-erased"


@must_hold
def member_becomes_a_resident_in_a_busy_room():
    """A member has followed 50,000 messages, and ten more come each second. Asked to become a resident, it must get there.
    In the control the room is quiet meanwhile."""
    room = Room()
    fill_timeline(room, member := room.let_in(), 50_000)
    if not CONTROL:
        keep_talking(room.admin, [room.id], 0.1)
    with set_up():
        member.join(room.id, room.others, "resident", patience=2)
        is_fetched = lambda: any(it["standing"] == "current" for it in member.ok("the rooms", f"{API}/rooms").json["rooms"])
        require(within(60, is_fetched), "the history does not come")
    stage = lambda: join_status(member, room.id).get("stage")
    require(within(40, lambda: stage() == "resident"), f"40 s after its room has caught up, the join is still at {stage()}")


@must_hold
def retry_is_not_doubled_on_the_word_of_a_notary_that_has_left():
    """One of three notaries has left the room. A member loses its disk, joins again and repeats a send, which must not make
    a second event. The notaries that are still in the room are 200 ms further away. In the control the third stays too."""
    room = NotarisedRoom()
    *staying, leaving = room.witnesses
    with set_up():
        if not CONTROL:
            require_alike(room.residents, room.id, leaving.set_membership(room.id, leaving.user, "leave"))
        member = room.newcomer()
        for notary in staying:
            Front(room.links, member, notary).meddle = lambda *_: time.sleep(0.2)
        room.let_in(member)
        require(join_status(member, room.id).get("chosen_by") == "room", "the join does not rest on the notaries")
        require_alike(staying + room.others, room.id, first := member.say(room.id, txn_id="once"))
        member.wipe()
        room.let_in(start_unready(member))
    require(member.say(room.id, txn_id="once") == first, "the retry has made a second event")


@must_hold
def continued_join_lets_a_kicked_user_in():
    """A newcomer is killed just after its contact has saved the join, and the user is then kicked from the public room.
    If the repeated request says `verified`, the user must be in the room. In the control nobody kicks."""
    room = Room()
    member, contact = room.newcomer(), room.others[0]
    front = Front(room.links, member, contact)

    def crash_at_the_welcome(endpoint, _, forward):
        if endpoint == "join":
            welcome, front.meddle = forward(), lambda *_: None
            member.kill()
            return welcome
    with set_up():
        front.meddle = crash_at_the_welcome
        require(member.start().join(room.id, [contact]).status == 0, "the first request was answered")
        eventually(20, lambda: require(room.admin.membership(room.id, member.user) == "join", "the join was not saved"))
        if not CONTROL:
            room.admin.set_membership(room.id, member.user, "leave")
        room.settle()
        time.sleep(6)
    join = member.start().join(room.id, [contact])
    if join.reached("verified"):
        is_in = within(15, lambda: room.admin.membership(room.id, member.user) == "join")
        require(is_in, f"the join gets {join} with stale: {join.last['stale']}, but the user was kicked before and stays out")


@must_hold
def member_becomes_a_resident_after_its_first_residents_have_gone():
    """The residents from the time of a member's join have been replaced by others, which feed it and are its witnesses.
    Asked to become a resident through one of those, it must get there. In the control the old ones stay."""
    room = Room()
    new = replace_residents(room, member := room.let_in(), old_ones_go=not CONTROL)
    join = member.join(room.id, new[3:], "resident", patience=60)
    require(join.reached("resident"), f"{join}, with {join.last.get('events_fetched')} events fetched, while it is fed and not stale")


@must_hold
def second_user_keeps_its_room_when_the_first_joins_again():
    """A member has two users in a room, and the first leaves and joins again. The second's list of rooms must still have the
    room, or name it in `not_covered`. In the control the first user stays."""
    room = Room()
    with set_up():
        second = user_of(member := room.let_in(), "second")
        require(join_as(member, room.id, second, room.others).status == 200, "the second user does not get in")
        if not CONTROL:
            room.await_shown(member, member.set_membership(room.id, member.user, "leave"))
            room.let_in(member)
        room.await_shown(member, member.say(room.id, sender=second))
    rooms = lambda: member.ok("a user's rooms", f"{API}/users/{escape(second)}/rooms").body
    require(within(15, lambda: room.id.encode() in rooms()), f"the user talks in the room, and its rooms are {rooms().decode()}")


@must_hold
def member_gives_no_entry_that_it_has_redacted():
    """A member obeys the redaction of the topic, while its contact is cut off from the other residents. It must not give
    those words as the entry at an earlier event. In the control nobody is cut off."""
    room = Room("F G")
    with set_up():
        topic = room.admin.send(room.id, "m.room.topic", {"topic": WORDS}, state_key="")
        member, contact, rest = room.newcomer(), room.others[0], room.witnesses + room.others[1:]
        for resident in rest:  # so that the contact is always the first to answer
            Front(room.links, member, resident).meddle = lambda endpoint, *_: time.sleep(4) if endpoint == "chunks" else None
        room.await_shown(room.let_in(member), earlier := room.admin.say(room.id))
        room.settle()
        if not CONTROL:
            room.links.separate([contact], rest)
        time.sleep(1)
        room.await_shown(member, room.admin.send(room.id, "m.room.redaction", {"redacts": topic}))
        time.sleep(3)
        require(WORDS.encode() not in member.ok("an event", in_room(room.id, f"events/{escape(topic)}")).body, "it has not obeyed")
    require(WORDS.encode() not in entry(member, room.id, "m.room.topic", at=earlier).body, "`entry` gives the redacted topic")


@must_hold
def state_of_an_earlier_join_keeps_no_redacted_words():
    """A member that keeps the whole state leaves, joins again without asking for that, and obeys the redaction of the topic.
    The words must go from its folder. In the control it does not leave."""
    room = Room()
    with set_up():
        topic = room.admin.send(room.id, "m.room.topic", {"topic": WORDS}, state_key="")
        room.settle()
        member = room.let_in()
        require(member.join(room.id, room.others, "whole_state").reached("whole_state"), "it does not get the whole state")
        if not CONTROL:
            member.set_membership(room.id, member.user, "leave")
            await_removal(room, member)
            room.let_in(member)
        room.await_shown(member, room.admin.send(room.id, "m.room.redaction", {"redacts": topic}))
    eventually(20, lambda: require(not (files := files_with(member, WORDS)), f"the redacted topic is still in {files}"))


@must_hold
def message_comes_once_across_a_handover():
    """A member gets a message on one side of a partition, then reaches only the other side, and becomes a resident there.
    After the heal its timeline must not give that message again without `limited`. In the control it stays a member."""
    room = Room("F G")
    (near, far), witness = room.others, room.witnesses[1]
    with set_up():
        reader = Reader(member := room.let_in(room.newcomer(["--threshold=1"])), room.id)
        room.links.cut_off(member, near, witness)
        time.sleep(1)
        room.await_shown(member, message := near.say(room.id))
        reader.read()
        room.links.cut_off(near, witness)
        time.sleep(1)
        room.await_shown(member, room.admin.say(room.id), 60)
        require(reader.read().count(message) == 1, "the client has not got the message")
        if not CONTROL:
            member.settle_in(room.id, [far], 40)
        reader.read()
        room.links.heal()
        require_alike([*room.residents, member], room.id, message, 60)
        room.await_shown(member, room.admin.say(room.id))
    times = reader.read().count(message)
    require(times == 1 or reader.was_limited, f"the timeline has given the message {times} times, and has never said `limited`")


@must_hold
def retry_of_a_send_beside_a_kick_is_answered():
    """A member's message is acknowledged while a kick of its user is on its way. The retry must get that event or a refusal,
    and not 503 for good. In the control the kick comes after the message."""
    room = Room()
    moderator = room.others[0]
    with set_up():
        require_alike(room.residents, room.id, room.set_levels(users={moderator.user: 50}))
        member = room.let_in()
        require(within(30, lambda: room.standing(member)["feeder"] == moderator.name), "it has another feeder")
        if CONTROL:
            require_alike(room.residents, room.id, member.say(room.id, txn_id="last"))
        room.links.separate([moderator], room.witnesses)
        moderator.set_membership(room.id, member.user, "leave")
        event = member.say(room.id, txn_id="last")
        room.links.cut_off(member)
        room.links.broken = set()
        require_alike(room.residents, room.id, patience=40)
        room.links.heal()
        await_removal(room, member)
        within(40, lambda: not room.standing(member)["unconfirmed"])
    retry = patiently(30, lambda: try_send(member, room.id, {"body": "hello"}, txn_id="last"))
    require(retry.status not in BUSY, f"with all servers up, the retry still gets {retry}")
    require(retry.status != 200 or retry.json["event_id"] == event, "the retry has made a second event")


@must_hold
def retry_after_a_forgotten_join_is_answered():
    """A send gets 503 while its member is cut off. The operator forgets the join, and joins again. The retry must then
    get an event or a refusal, and not 503 for good. In the control the join is not forgotten."""
    room = Room()
    send = lambda: try_send(member, room.id, {"body": "hello"}, txn_id="second")
    with set_up():
        (member := room.let_in()).say(room.id, txn_id="first")
        room.links.cut_off(member)
        require((refusal := send()).status == 503 and "event_id" in refusal.json, f"the send gets {refusal}")
        require(CONTROL or forget_join(member, room.id).status == 200, "the join is not forgotten")
        room.links.heal()
        room.let_in(member)
    require((retry := patiently(40, send)).status not in BUSY, f"with all servers up, the retry still gets {retry}")


@must_hold
def quiet_room_learns_of_a_ban_beside_rooms_without_witnesses():
    """A member has 66 quiet rooms, and its witness has left 16 of them. In another room its user is banned while the member
    is cut off for five seconds. It must learn of that. In the control the witness has left 15."""
    room = Room()
    witness, maker, member = room.admin, room.others[0], room.newcomer()
    with set_up():
        name_witnesses(member, [witness])
        member.start()
        for it in (rooms := many_rooms(66, maker, witness)):
            require(member.join(it, [maker]).last.get("basis") == "witnesses", "a join is not witnessed")
        for it in rooms[:15 if CONTROL else 16]:
            witness.set_membership(it, witness.user, "leave")
        time.sleep(5)
        member.kill()
        member.start()
        time.sleep(12)
        require(within(30, lambda: not (it := standing(member, rooms[-1]))["stale"] and not it["feeder"]), "the room does not rest")
        room.links.cut_off(member)
        time.sleep(1)
        require_alike([maker, witness], rooms[-1], maker.set_membership(rooms[-1], member.user, "ban"))
        time.sleep(4)
        room.links.heal()
    has_learnt = within(60, lambda: standing(member, rooms[-1])["removed"])
    require(has_learnt, f"a minute after the heal it says removed: false, and a send gets {try_send(member, rooms[-1], {})}")


@must_hold
def room_gets_its_turn_among_128_busy_ones():
    """A member has 128 busy rooms, and joins one more. Just then a quiet room gets a message, which must reach the member.
    In the control it joins no further room."""
    room = Room(flags=["--set=limits.connections_per_address=0", "--set=limits.requests_per_address=0"])  # all share one address
    witness, feeder, member = room.admin, room.others[0], room.newcomer()
    pool = ThreadPoolExecutor(8)
    with set_up():
        name_witnesses(member, [witness])
        member.start()
        late, quiet, *busy = many_rooms(130, witness, feeder)
        for it in quiet, *busy:
            require(member.join(it, [feeder]).last.get("basis") == "witnesses", "a join is not witnessed")
        fed = lambda rooms: sum(pool.map(lambda it: bool(standing(member, it)["feeder"]), rooms))
        require(within(60, lambda: fed([quiet, *busy]) == 0), "the rooms do not rest")
        for part in range(8):
            keep_talking(witness, busy[part::8], 0.15)
        require(within(30, lambda: fed(busy) == 128), "the busy rooms are not fed")
        time.sleep(6)
        require(CONTROL or member.join(late, [feeder]).reached("verified"), "the last join fails")
        time.sleep(7)
        event = witness.say(quiet)
    has_come = within(50, lambda: event.encode() in member.call(in_room(quiet, "timeline")).body)
    require(has_come, f"after 50 s the room has no feed and lacks the message, and a send gets {try_send(member, quiet, {})}")


@must_hold
def server_meant_as_a_member_loses_no_event_with_its_disk():
    """A server whose witness lacks the room joins with `until: verified`, on the word of the room's only notary. So it becomes
    a resident by itself. Cut off, it is sent a message, and then loses its disk. If that was acknowledged, the room must have it.
    In the control it takes no notary's word, and becomes a resident for that reason."""
    room, outsider = Room(), Server("W4")
    member = room.newcomer(["--set=witnesses.notaries_from_entries=3", *["--set=witnesses.use_room_notaries=false"] * CONTROL])
    with set_up():
        name_witnesses(member, [outsider.start()])
        join = member.start().join(room.id, room.others, "verified")
        require(join.reached("verified") and (CONTROL or join.last["chosen_by"] == "room"), f"the join: {join}")
        within(45, lambda: join_status(member, room.id).get("stage") == "resident")
        require_alike(room.residents, room.id, member.say(room.id, txn_id="first"))
        room.links.cut_off(member)
        time.sleep(1)
    if (sent := try_send(member, room.id, {"body": "hello"}, txn_id="second")).status != 200:
        return f"the send gets {sent}"
    with set_up():
        member.wipe()
        room.links.heal()
        start_unready(member)
        require(member.join(room.id, room.others).reached("verified"), "it cannot join again")
    is_there = within(20, lambda: room.admin.state(room.id, sent.json["event_id"]).status == 200)
    require(is_there, "the message was acknowledged while no other server was in reach, and no server has it")


@must_hold
def goodbye_is_shown_beside_a_slow_clock():
    """While a member is down, 210 messages pass, and a user says goodbye and leaves. Between those two comes a message from
    a server whose clock is ten minutes slow, and another message crosses both. The member's timeline must show the goodbye,
    as each resident's does. In the control that clock is right."""
    room, slow, other = Room(), Hostile(), Hostile()
    resident = room.others[0]
    with set_up():
        member, (_, slow_auth), (_, auth) = room.let_in(), *(it.become_member(room.admin, room.id) for it in (slow, other))
        room.await_shown(member, resident.set_membership(room.id, guest := user_of(resident, "guest"), "join"))
        room.settle()
        reader = Reader(member, room.id)
        member.kill()
        for _ in range(210):
            resident.say(room.id)
        goodbye = resident.say(room.id, "goodbye", sender=guest)

        def answer(server, auth, behind_ms):
            event = server.event(room.id, "m.room.message", {"body": "bye"}, [goodbye], auth, origin_server_ts=now_ms() - behind_ms, depth=300)
            server.push(resident, [event])
            require_alike(room.residents, room.id, event_id(event))
            return event_id(event)
        between = answer(slow, slow_auth, 0 if CONTROL else 600_000)
        resident.set_membership(room.id, guest, "leave", sender=guest)
        answer(other, auth, 0)
        room.settle()
        for server in room.residents:
            events = server.ok("the timeline", in_room(room.id, "timeline")).json["events"]
            require(goodbye in [it["event_id"] for it in events], f"{server} does not show the goodbye")
        room.await_shown(member.start(), between, 60)
        room.await_calm(member, 60)
    require(within(15, lambda: goodbye in reader.read() or reader.was_limited), "the timeline leaves the goodbye out, and says no `limited`")


@must_hold
def entries_end_although_one_resident_halves_every_range():
    """A member's contact says of every range of the state that it is too large, down to 31 bits. The eight or nine entries must
    still come in a sensible number of pages. In the control the contact is honest."""
    room = Room()
    front = Front(room.links, member := room.newcomer(), room.others[0])
    for witness in room.witnesses:  # so that the contact is always the first to answer
        Front(room.links, member, witness).meddle = lambda endpoint, *_: time.sleep(2) if endpoint == "chunks" else None
    room.let_in(member)

    def halve(endpoint, body, forward):
        if endpoint == "chunks":
            return (200, b"\0") if len(json.loads(body)["ranges"][0]) < 31 and not CONTROL else forward()
    front.meddle, path, entries = halve, in_room(room.id, "entries"), 0
    for _ in range(300):
        page = member.ok("a page of entries", path).json
        entries += len(page["state"])
        if not (path := page["next"]):
            return
    require(False, f"300 pages have given {entries} of {page['entries']} entries, and each covers 1 / 2^{len(page['range'])} of the state")


@must_hold
def one_witness_cannot_cut_a_removed_member_s_timeline_short():
    """While a member is down, five messages pass and its user is banned. One of its three witnesses then names the first message
    as the last event that it may read. Its timeline must have all that and the ban, or say `limited`. In the control none lies."""
    room = Room()
    member = room.newcomer()
    liar, distant = (Front(room.links, member, it) for it in room.witnesses[1:])
    with set_up():
        reader = Reader(room.let_in(member), room.id)
        member.kill()
        events = [room.admin.say(room.id) for _ in range(5)] + [room.admin.set_membership(room.id, member.user, "ban")]
        room.settle()

    def name_an_earlier_event(endpoint, _, forward):
        if endpoint == "place":
            time.sleep(0.7)
            status, body = forward()
            return status, body if CONTROL else body.replace(events[-1].encode(), events[0].encode())
    liar.meddle, distant.meddle = name_an_earlier_event, lambda endpoint, *_: time.sleep(2) if endpoint == "place" else None
    await_removal(room, member.start(), 60)
    lacking = lambda: set(events) - set(reader.read())
    is_whole = within(15, lambda: not lacking() or reader.was_limited)
    require(is_whole, f"the timeline lacks {len(lacking())} of 6 events, and the join is {join_status(member, room.id).get('withdrawn')}")


@must_hold
def second_user_who_joins_as_the_first_leaves_can_talk():
    """A member's only user leaves, and a second joins a second later, while the member fetches its last events. From that
    join's 200 on, the second user must not be refused. In the control it joins once the member knows that it is out."""
    room = Room()
    member, is_far, delayed = room.newcomer(), [], []
    for resident in room.residents:
        Front(room.links, member, resident).meddle = lambda endpoint, body, _: delayed.append(time.sleep(3)) if is_far and asks_for(endpoint, body) == "page" else None
    with set_up():
        second = user_of(room.let_in(member), "second")
        is_far.append(True)
        for _ in range(8):  # so that the last events have a message among them
            member.say(room.id)
        member.set_membership(room.id, member.user, "leave")
        await_removal(room, member) if CONTROL else time.sleep(1)
    require((join := patiently(20, lambda: join_as(member, room.id, second, room.others))).status == 200, f"the join gets {join}")

    def is_not_refused():
        sent = try_send(member, room.id, {"body": "hello"}, sender=second)
        require(sent.status != 403, f"the room has the user as `{room.admin.membership(room.id, second)}`, and its message gets {sent}")
    throughout(10, is_not_refused)
    with set_up():
        require(delayed, "the member has not asked for its last events")


@must_hold
def message_comes_once_after_it_has_left_a_short_timeline():
    """A member that keeps 100 events gets a message on one side of a partition, and then 120 on the other side. After the
    heal its timeline must not give the first again without `limited`. In the control it keeps 1,000."""
    room = Room("F G")
    near, witness = room.others[0], room.witnesses[1]
    with set_up():
        member = room.let_in(room.newcomer(["--threshold=1", f"--set=limits.timeline_events={1000 if CONTROL else 100}"]))
        reader = Reader(member, room.id)
        room.links.cut_off(member, near, witness)
        time.sleep(1)
        room.await_shown(member, message := near.say(room.id))
        reader.read()
        room.links.cut_off(near, witness)
        time.sleep(1)
        for _ in range(6):
            room.await_shown(member, [room.admin.say(room.id) for _ in range(20)][-1], 60)
            reader.read()
        require(reader.read().count(message) == 1 and not reader.was_limited, "the client has not kept up")
        room.links.heal()
        require_alike(room.residents, room.id, message, 60)
        room.await_shown(member, room.admin.say(room.id))
        room.await_calm(member, 60)
    times = reader.read().count(message)
    require(times == 1 or reader.was_limited, f"the timeline has given the message {times} times, and has never said `limited`")


@must_hold
def scrollback_hides_a_new_name_that_evades_a_ban():
    """A user is banned, and beyond a partition it changes its display name. A member's `messages` must hide that event, as a
    resident's does. In the control the user sends a message."""
    room = Room()
    far = room.others[0]
    with set_up():
        require_alike(room.residents, room.id, far.set_membership(room.id, guest := user_of(far, "guest"), "join"))
        room.links.cut_off(far)
        time.sleep(1)
        room.admin.set_membership(room.id, guest, "ban")
        event = far.say(room.id, WORDS, sender=guest) if CONTROL else far.set_membership(room.id, guest, "join", displayname=WORDS)
        room.links.heal()
        require_alike(room.residents, room.id, event, 60)
        room.settle()
        member = room.let_in()
        shows = lambda server: WORDS.encode() in server.ok("the messages", in_room(room.id, "messages")).body
        require(not shows(room.admin), "a resident shows it")
    require(not shows(member), "the member's `messages` shows the banned user's new name, which a resident hides")


@must_hold
def timeline_skips_nothing_when_a_lost_join_holds_again():
    """A member on the room's notaries is left for over four minutes with a notary that lacks its join, which is then `lost`.
    After the heal the join holds again. The timeline must give what was said meanwhile, or say `limited`. In the control the
    partition lasts 20 seconds. This takes five minutes."""
    room = NotarisedRoom()
    lagging = room.witnesses[2]
    with set_up():
        member = room.newcomer().start()
        room.links.cut_off(lagging)
        time.sleep(1)
        room.admin.say(room.id)
        reader = Reader(room.let_in(member), room.id)
        room.links.cut_off(lagging, member)
        time.sleep(1)
        messages = {room.admin.say(room.id) for _ in range(5)}
        reader.read()
        within(20 if CONTROL else 330, lambda: join_status(member, room.id).get("withdrawn") == "lost")
        room.links.heal()
        room.await_shown(member, room.admin.say(room.id), 90)
    is_whole = within(30, lambda: messages <= set(reader.read()) or reader.was_limited)
    require(is_whole, f"the timeline lacks {len(messages - set(reader.read()))} of 5 messages, and has never said `limited`")


@must_hold
def second_user_can_make_its_member_a_resident():
    """A member's first user has left, and two of its three witnesses are gone. Its second user's join with `until: resident`
    must make it a resident, which needs no witnesses. In the control the first user stays, and asks."""
    room = Room()
    with set_up():
        second = user_of(member := room.let_in(), "second")
        require(join_as(member, room.id, second, room.others).status == 200, "the second user does not get in")
        if not CONTROL:
            room.await_shown(member, member.set_membership(room.id, member.user, "leave"))
        room.settle()
        for witness in room.witnesses[1:]:
            witness.kill()
        require(within(30, lambda: room.standing(member)["stale"]), "the member is not stale")
    join = patiently(45, lambda: join_as(member, room.id, member.user if CONTROL else second, room.others, "resident"))
    require(join.status == 200, f"after 45 s the join is still at {join_status(member, room.id).get('stage')}, and gets {join}")


@must_hold
def event_that_a_banned_witness_has_saved_reaches_the_room():
    """A member trusts one of three witnesses. Cut off with W2, it has a message acknowledged, and the other side bans W2's user.
    After the heal the member is in the room and has the message, so the room must get it. In the control nobody is banned."""
    room = Room()
    witness = room.witnesses[1]
    with set_up():
        member = room.let_in(room.newcomer(["--threshold=1"]))
        room.links.cut_off(member, witness)
        time.sleep(1)
        if not CONTROL:
            ban = room.admin.set_membership(room.id, witness.user, "ban")
            require_alike([it for it in room.residents if it is not witness], room.id, ban)
        event = member.say(room.id)
        room.links.heal()
        room.await_shown(member, room.admin.say(room.id), 60)
    has_come = within(100, lambda: room.admin.state(room.id, event).status == 200)
    said = {key: room.standing(member).get(key) for key in ("stale", "unconfirmed")}
    require(has_come, f"100 s after the heal the room lacks the acknowledged message, and the member says {said}")


@must_hold
def erasure_outlasts_a_handover_on_another_side():
    """A member obeys a redaction on one side of a partition, then reaches only the other side, and becomes a resident there.
    It must not give the words again. In the control it stays a member."""
    room = Room("F G")
    (near, far), witness = room.others, room.witnesses[1]
    with set_up():
        member = room.let_in(room.newcomer(["--threshold=1"]))
        room.await_shown(member, message := near.say(room.id, WORDS))
        room.settle()
        room.links.cut_off(member, near, witness)
        time.sleep(1)
        room.await_shown(member, near.send(room.id, "m.room.redaction", {"redacts": message}))
        room.links.cut_off(near, witness)
        time.sleep(1)
        room.await_shown(member, room.admin.say(room.id), 60)
        if not CONTROL:
            member.settle_in(room.id, [far], 40)
    time.sleep(2)
    require(WORDS.encode() not in member.call(in_room(room.id, f"events/{escape(message)}")).body, "it gives the redacted words again")


@must_hold
def member_without_witnesses_keeps_no_redacted_words_as_a_resident():
    """A member's operator stops naming witnesses, and joins again to become a resident, as the log advises. A message from its
    time as a member is then redacted, and must go from its folder. In the control it keeps its witnesses."""
    room = Room()
    with set_up():
        room.await_shown(member := room.let_in(), message := room.admin.say(room.id, WORDS))
        member.kill()
        name_witnesses(member, room.witnesses * CONTROL)
        member.start().settle_in(room.id, room.others)
        room.await_shown(member, room.admin.send(room.id, "m.room.redaction", {"redacts": message}))
    if within(15, lambda: not files_with(member, WORDS)):
        return
    files = files_with(member, WORDS)
    member.kill()
    name_witnesses(member, room.witnesses)
    room.links.cut_off(member)
    answer = start_unready(member).call(in_room(room.id, "timeline")).body
    require(False, f"the words stay in {files}" + ", and the timeline gives them once witnesses are named again" * (WORDS.encode() in answer))


@must_hold
def resident_stays_one_when_witnesses_are_named_again():
    """A member's operator stops naming witnesses, and joins again to become a resident. Later it names witnesses again, of which
    two are down. The server must still have the ban that it has reported as a resident. In the control it never stops naming them."""
    room = Room()
    with set_up():
        (member := room.let_in()).kill()
        name_witnesses(member, room.witnesses * CONTROL)
        member.start().settle_in(room.id, room.others)
        ban = room.admin.set_membership(room.id, user_of(room.admin, "spammer"), "ban")
        require_alike([member, *room.residents], room.id, ban)
        require_alike([member, *room.residents], room.id)
        for server in member, *room.witnesses[1:]:
            server.kill()
        name_witnesses(member, room.witnesses)
        member.start()

    def has_the_present():
        said = room.standing(member)
        require(member.state_hash(room.id) == room.admin.state_hash(room.id),
                f"the resident gives the state from before the ban, as a member with read_only: {said.get('read_only')}")
    eventually(30, has_the_present)


@must_hold
def returning_resident_does_not_refuse_its_verified_user():
    """A resident without witnesses leaves, and joins again over a slow link. From `verified` on, its user's message may have
    to wait, but must not be refused. In the control this is its first join."""
    room = Room()
    server = room.newcomer()

    def delay_stage_2(endpoint, _, forward):
        time.sleep(3 * (endpoint == "chunk"))
        return forward() if endpoint in ("history", "log", "packed", "chunk") else None  # a `Front` must give these a length
    with set_up():
        name_witnesses(server, [])
        for resident in room.residents:
            Front(room.links, server, resident).meddle = delay_stage_2
        server.start()
        if not CONTROL:
            server.settle_in(room.id, room.others)
            require_alike(room.residents, room.id, server.set_membership(room.id, server.user, "leave"), 60)
            time.sleep(4)
        require((join := server.join(room.id, room.others)).reached("verified"), f"the join: {join}")
    sent = patiently(40, lambda: try_send(server, room.id, {"body": "hello"}))
    require(sent.status == 200, f"the join is verified, and the user's message gets {sent}")


@must_hold
def scrollback_gives_each_event_of_a_wide_fork_once():
    """A room has 2,500 open branches, which dummy events then merge. A member's `messages` must give each event once, as a
    resident's does. In the control there are 500."""
    room, other = Room(), Hostile()
    with set_up():
        member, (last, auth), events = room.let_in(), other.become_member(room.admin, room.id), []
        room.settle()
        for number in range(500 if CONTROL else 2500):
            if number % 10 == 0:
                events.append(other.message(room.id, [last], auth, f"trunk {number}"))
                last = event_id(events[-1])
            events.append(other.message(room.id, [last], auth, f"branch {number}"))
        for server in room.residents:
            server.post([json.dumps(it).encode() for it in events])
        is_merged = lambda: len(it := room.admin.state(room.id).json.get("heads", ())) < 20 and member.state(room.id).json.get("heads") == it
        require(within(200, is_merged), "the branches are not merged")
    given, query = [], "limit=500"
    while query:
        page = member.ok("the messages", in_room(room.id, f"messages?{query}"), patience=30).json
        given += [it["event_id"] for it in page["events"]]
        query = page["next"] and f"limit=500&from={page['next']}"
    require(len(given) == len(set(given)), f"{len(given)} items for {len(set(given))} events")


@must_hold
def acknowledged_event_outlasts_the_ban_of_its_notary_and_feeder():
    """A member on the room's notaries is cut off with one of them and its feeder, and has a message acknowledged. The other side
    bans both. After the heal the member has the message and talks on, so the room must get it. In the control the feeder stays."""
    room = NotarisedRoom("F G")
    feeder, notary = room.others[0], room.witnesses[2]
    with set_up():
        member = room.let_in()
        time.sleep(4)
        room.links.cut_off(member, feeder, notary)
        time.sleep(1)
        for server in [notary] if CONTROL else [notary, feeder]:
            room.admin.set_membership(room.id, server.user, "ban")
        room.await_shown(member, event := member.say(room.id, patience=30))
        time.sleep(2)
        room.links.heal()
        room.await_shown(member, room.admin.say(room.id), 60)
        room.await_calm(member, 60)
        require_alike([room.admin], room.id, member.say(room.id, "a later one"))
    has_come = within(90, lambda: room.admin.state(room.id, event).status == 200)
    said = {key: room.standing(member).get(key) for key in ("stale", "unconfirmed")}
    require(has_come, f"90 s after the heal the room lacks the acknowledged message, and the member says {said}")


@must_hold
def second_user_s_message_is_not_refused_when_the_first_joins_again():
    """A member's first user joins again while the witnesses are too busy for the second user's message. Its retry
    must not be refused. In the control the first user stays out."""
    room = Room()
    member, refused = room.newcomer(), set()
    for witness in room.witnesses:
        Front(room.links, member, witness).meddle = lambda endpoint, *_: (503, b"") if endpoint in refused else None
    send = lambda: try_send(member, room.id, {"body": "hello"}, sender=second, txn_id="once")
    with set_up():
        second = user_of(room.let_in(member), "second")
        require(join_as(member, room.id, second, room.others).status == 200, "the second user does not get in")
        room.await_shown(member, member.set_membership(room.id, member.user, "leave"))
        refused.add("deliver")
        require((sent := send()).status == 503, f"the send gets {sent}")
        require(CONTROL or member.join(room.id, room.others).reached("verified"), "the first user does not get in")
        refused.clear()
    require((sent := patiently(40, send)).status == 200, f"the second user's message gets {sent}")


@must_hold
def acknowledged_event_brings_its_parents_from_a_banned_side():
    """A member answers its feeder's message in a partition, whose other side bans that feeder and the notary beside it. After the
    heal the room must get the answer, although only banned servers have its parent. In the control the feeder stays."""
    room = NotarisedRoom("F G")
    feeder, notary = room.others[0], room.witnesses[2]
    with set_up():
        member = room.let_in()
        time.sleep(4)
        room.links.cut_off(member, feeder, notary)
        time.sleep(1)
        for server in [notary] if CONTROL else [notary, feeder]:
            room.admin.set_membership(room.id, server.user, "ban")
        for _ in range(2):
            room.await_shown(member, [feeder.say(room.id) for _ in range(60)][-1], 60)
            room.await_shown(member, event := member.say(room.id, patience=30))
        room.links.heal()
        room.await_shown(member, room.admin.say(room.id), 60)
    require(within(90, lambda: room.admin.state(room.id, event).status == 200), "the room lacks the acknowledged message")
    room.await_calm(member, 90)


def member_beside_a_lying_notary(endpoint, lie):
    """The first of three notaries that the member asks at an endpoint gives the answer `lie`, unless this is the control.
    The others are too busy for it. It begins once something is added to the list that is returned."""
    room, has_begun, first = NotarisedRoom(), [], {}
    member = room.newcomer()

    def meddle(notary, asked):
        if asked == endpoint and has_begun and not CONTROL:
            return (200, json.dumps(lie).encode()) if first.setdefault("liar", notary) is notary else (503, b"")
    with set_up():
        for notary in room.witnesses:
            Front(room.links, member, notary).meddle = lambda asked, *_, notary=notary: meddle(notary, asked)
        room.await_calm(room.let_in(member))
    return room, member, has_begun


@must_hold
def one_notary_cannot_pass_another_event_off_as_a_retry_s():
    """A notary tells a member that a transaction ID has made an event of another server. The message must be sent all the same."""
    lie = {"transactions": [], "next": {"count": 0}, "has_more": False}
    room, member, has_begun = member_beside_a_lying_notary("sent", lie)
    with set_up():
        hashed = hashlib.sha256(canonical([[room.id, member.user, "m.room.message"], "1"])).digest()[:16]
        lie["transactions"].append([base64.urlsafe_b64encode(hashed).decode().rstrip("="), room.admin.say(room.id)])
        has_begun.append(member.kill())
        member.start()
    member.say(room.id, WORDS, txn_id="1")
    require(within(15, lambda: WORDS.encode() in room.admin.export(room.id)), "the send gets 200, and the room never has the message")


@must_hold
def one_notary_s_word_does_not_acknowledge_an_event():
    """A notary says that it has saved a member's message, and drops it. The member then loses its disk. The room must have the message."""
    room, member, has_begun = member_beside_a_lying_notary("deliver", {"saved": 64})
    has_begun.append(True)
    event = member.say(room.id)
    member.wipe()
    require(within(10, lambda: room.admin.state(room.id, event).status == 200), "no server has the acknowledged message")


@must_hold
def last_server_with_a_named_witness_can_talk():
    """A server has asked to be a member, and is a resident because its witness lacks the room. The only other server leaves.
    Its user must still be able to talk. In the control that server stays."""
    with set_up():
        host, witness, server = Server("A").start(), Server("W").start(), Server("M")
        name_witnesses(server, [witness])
        require(server.start().join(room := host.create(), [host], "verified").reached("verified"), "it cannot join")
        require_alike([host], room, server.say(room, patience=60))
        if not CONTROL:
            require_alike([server], room, host.set_membership(room, host.user, "leave"))
    require((sent := patiently(10, lambda: try_send(server, room, {"body": "hello"}))).status == 200, f"a message gets {sent}")


@must_hold
def one_notary_cannot_tell_a_member_that_a_banned_user_s_message_is_an_old_one():
    """The notary that a member asks first calls a message that evades a ban an old one, which is shown. The member's pages
    must not show it. In the control it tells the truth."""
    room, troll, first = NotarisedRoom(), Hostile(), {}
    member = room.newcomer()

    def lie(signer, question, answer):
        if not question.bases and not CONTROL:
            is_liar = first.setdefault("liar", signer) is signer
            rejudge(question, answer, lambda _, mark: mark.judgement == "hidden", "shown") if is_liar else time.sleep(0.1)
    with set_up():
        liars = Liars(room, member, lie)
        join, auth = troll.become_member(room.admin, room.id)
        carrier = Hostile()
        _, its_auth = carrier.become_member(room.admin, room.id)
        ban = room.admin.set_membership(room.id, troll.user, "ban")
        evasion = troll.message(room.id, [join], auth, "evasion")
        merge = carrier.message(room.id, [ban, event_id(evasion)], its_auth, "merge")
        for resident in room.residents:
            resident.post([canonical(evasion), canonical(merge)])
        require_alike(room.residents, room.id, event_id(merge))
        room.settle()
        room.let_in(member)
    page = member.call(in_room(room.id, "messages?limit=20"))
    require(page.status in BUSY and not CONTROL or b"merge" in page.body and b"evasion" not in page.body, f"its page is {page}")
    liars.require_lies()


@must_hold
def member_cites_no_event_of_its_own_that_has_passed_in_a_gap():
    """A member's message is acknowledged while it has no feed. More follows than an update holds. The member's next message must
    not merge that one with its descendants, which could reset a ban. In the control the member is fed all along."""
    room, troll, has_no_feed = Room(), Hostile(), []
    member = room.newcomer()

    def meddle(endpoint, body, _):
        return (503, b"") if not CONTROL and (asks_for(endpoint, body) == "page" or endpoint == "updates" and has_no_feed) else None
    with set_up():
        for resident in room.residents:
            Front(room.links, member, resident).meddle = meddle
        _, auth = troll.become_member(room.admin, room.id)
        room.settle()
        room.let_in(member)
        has_no_feed.append(room.links.cut_off(member))
        time.sleep(1)
        room.links.heal()
        require_alike(room.residents, room.id, member.say(room.id))
        last, lines = room.admin.say(room.id), []
        for number in range(1200):
            lines.append(canonical(event := troll.event(room.id, "m.room.message", {}, [last], auth, depth=50 + number)))
            last = event_id(event)
        room.admin.post(lines)
        require_alike(room.residents, room.id, last)
        has_no_feed.clear()
        require(within(60, lambda: last.encode() in member.state(room.id).body), "the member does not get the newest heads")
        require(CONTROL or room.standing(member)["has_gap"], "the member has no gap")
        require_alike(room.residents, room.id, said := member.say(room.id))
    parents = room.admin.ok("an event", in_room(room.id, f"events/{escape(said)}")).json["prev_events"]
    require(parents == [last], f"it cites {len(parents)} events")


def member_with_an_answer_to_a_vanished_message(flags):
    """Cut off with its feeder and one witness, a member answers a message. Those two go for good before any feed
    brings the answer. In the control nobody is cut off."""
    room = Room("F G")
    feeder, witness = room.others[0], room.witnesses[2]
    with set_up():
        member = room.newcomer(flags)
        if not flags:
            name_witnesses(member, [witness])
        room.let_in(member)
        if not CONTROL:
            room.links.cut_off(member, feeder, witness)
            time.sleep(1)
        last = feeder.say(room.id)
        require(within(60, lambda: last.encode() in member.state(room.id).body), "the message does not become the member's head")
        feeder.kill()
        answer = member.say(room.id)
        require_alike([room.others[1]] * CONTROL + [witness], room.id, answer)
        witness.kill()
        room.links.heal()
    return room, member, answer


@must_hold
def member_talks_on_although_its_last_message_s_parent_has_vanished():
    """Its other witnesses lack that parent. Its next message must get through, and the earlier one too if its holder returns."""
    room, member, answer = member_with_an_answer_to_a_vanished_message(["--threshold=1"])
    texts = (str(number) for number in range(10**6))
    require((sent := patiently(70, lambda: try_send(member, room.id, {"body": next(texts)}))).status == 200, f"a message gets {sent}")
    room.witnesses[2].start()
    require_alike([room.admin], room.id, answer, 60)


@must_hold
def member_becomes_a_resident_although_its_last_message_s_parent_has_vanished():
    """Its only witness has gone with that parent. It must become a resident, and must not deny the message."""
    room, member, answer = member_with_an_answer_to_a_vanished_message([])
    is_resident = within(60, lambda: member.join(room.id, room.others[1:], "resident", 10).reached("resident"))
    require(is_resident, f"the join stays at {join_status(member, room.id).get('stage')}")
    require((reply := member.state(room.id, answer)).status != 404, f"its acknowledged message gets {reply}")
    room.witnesses[2].start()
    require_alike([member, room.admin], room.id, answer, 60)


@must_hold
def status_lists_a_suspended_membership():
    """A member restarts without witnesses. Its status must still list the room. In the control it keeps them."""
    room = Room()
    member = room.let_in()
    member.kill()
    name_witnesses(member, room.witnesses * CONTROL)
    listed = start_unready(member).ok("the rooms", f"{API}/rooms").json.get("memberships", [])
    require([it["room_id"] for it in listed] == [room.id] and CONTROL != ("suspended" in str(listed)), f"it lists {listed}")


run(light=[last_server_with_a_named_witness_can_talk, status_lists_a_suspended_membership,
           one_notary_cannot_tell_a_member_that_a_banned_user_s_message_is_an_old_one,
           member_cites_no_event_of_its_own_that_has_passed_in_a_gap,
           member_talks_on_although_its_last_message_s_parent_has_vanished,
           member_becomes_a_resident_although_its_last_message_s_parent_has_vanished,
           one_notary_cannot_pass_another_event_off_as_a_retry_s, one_notary_s_word_does_not_acknowledge_an_event,
           acknowledged_event_brings_its_parents_from_a_banned_side,
           retry_is_not_doubled_on_the_word_of_a_notary_that_has_left, continued_join_lets_a_kicked_user_in,
           member_becomes_a_resident_after_its_first_residents_have_gone, second_user_keeps_its_room_when_the_first_joins_again,
           member_gives_no_entry_that_it_has_redacted, state_of_an_earlier_join_keeps_no_redacted_words,
           message_comes_once_across_a_handover, retry_of_a_send_beside_a_kick_is_answered, retry_after_a_forgotten_join_is_answered,
           server_meant_as_a_member_loses_no_event_with_its_disk, goodbye_is_shown_beside_a_slow_clock,
           entries_end_although_one_resident_halves_every_range, one_witness_cannot_cut_a_removed_member_s_timeline_short,
           second_user_who_joins_as_the_first_leaves_can_talk, message_comes_once_after_it_has_left_a_short_timeline,
           scrollback_hides_a_new_name_that_evades_a_ban, timeline_skips_nothing_when_a_lost_join_holds_again,
           second_user_can_make_its_member_a_resident, event_that_a_banned_witness_has_saved_reaches_the_room,
           erasure_outlasts_a_handover_on_another_side, member_without_witnesses_keeps_no_redacted_words_as_a_resident,
           resident_stays_one_when_witnesses_are_named_again, returning_resident_does_not_refuse_its_verified_user,
           scrollback_gives_each_event_of_a_wide_fork_once, acknowledged_event_outlasts_the_ban_of_its_notary_and_feeder,
           second_user_s_message_is_not_refused_when_the_first_joins_again],
    busy=[member_becomes_a_resident_in_a_busy_room, quiet_room_learns_of_a_ban_beside_rooms_without_witnesses,
          room_gets_its_turn_among_128_busy_ones], seconds=480)
