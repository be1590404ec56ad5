"""Overload, slow and vanishing clients, many rooms, and the guards of the federation's endpoints."""
import collections
import random
import time
from dataclasses import replace

from lib.clients import CLIENT, Person, homeserver
from lib.federation import API, ATTACKER, BUSY, Server, escape, in_room, patiently
from lib.hostile import MATRIX, Hostile, event_id
from lib.marks import ANY_STATE, ask, question_about
from lib.members import Links
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within
from lib.stress import (
    Invitee,
    Trickle,
    create_rooms,
    crowd,
    delete_in_turn,
    each,
    fill_state,
    hang_up,
    keep_polling,
    keep_posting,
    limit_descriptors,
    loaded_rooms,
    read_steadily,
    require_running,
    use_few_cores,
)


@must_hold
def slow_histories_stop_no_other_room():
    """One user joins 280 rooms through a server that sends each history at a byte a second. The other rooms go on.

    The user's rate is raised only to save five minutes. The control joins 20 rooms."""
    with set_up():
        use_few_cores()
        contact, server = Server("H"), homeserver("A", flags=["--set=client.sends_per_second=1000"])
        contact.flags.append("--set=limits.sender_cpu_percent=0")
        trickle = Trickle(contact, "history")
        contact.start(), server.start()
        joiner, bystander = Person(server, "joiner"), Person(server, "bystander")
        room, rooms = bystander.create(), create_rooms(contact, 20 if CONTROL else 280)
    for other in rooms:
        Background(lambda it: joiner.ask("POST", f"join/{escape(it)}", {}, timeout=3, server_name=contact.name), other)
        time.sleep(0.04)
    within(45, lambda: len(trickle.under_way) >= min(len(rooms), 260))
    reply = patiently(20, lambda: bystander.ask_in(room, "PUT", "send/m.room.message/1", {"body": "hello"}, timeout=40))
    require(reply.status == 200, f"beside {len(trickle.under_way)} slow histories, a message in another room gets {reply}, "
                                 f"and /ready says {server.call('/ready').status}")


@must_hold
def crowd_of_clients_stops_no_server():
    """Waves of 1,100 clients connect to a server with 1,024 descriptors, while rooms are made, used and deleted.

    It only refuses. The control has waves of 100."""
    with set_up():
        server = homeserver("A")
        limit_descriptors(server, 1024)
        rooms, deadline = create_rooms(server.start(), 400), time.monotonic() + (20 if CONTROL else 60)
    is_over = lambda: server.has_exited() or time.monotonic() > deadline
    create = lambda: (f"{API}/rooms", {"creator": server.user})
    say = lambda: (in_room(random.choice(rooms[:200]), "send"), {"sender": server.user, "type": "m.room.message", "content": {}})
    for request in [create] * 3 + [say] * 16:
        Background(keep_posting, server, request, is_over)
    Background(delete_in_turn, server, rooms[200:], is_over)
    time.sleep(1)
    crowd(server.client_port, 100 if CONTROL else 1100, is_over)
    require_running(server)


@must_hold
def long_polls_of_clients_block_no_send():
    """4,096 clients wait in `/sync`, on connections that they keep. Another user's message is still answered.

    The control has 2,000."""
    with set_up():
        server = homeserver("A").start()
        waiting, speaker = [Person(server, f"waiting{number}") for number in range(32)], Person(server, "speaker")
        room = speaker.create()
        for person in waiting:
            person.sync()
    for number, person in enumerate(waiting):
        headers = {"Authorization": f"Bearer {person.token}", "X-Forwarded-For": f"192.0.2.{number + 1}"}
        keep_polling(server.client_port, f"{CLIENT}sync?since={person.since}&timeout=20000", 63 if CONTROL else 128, headers)
    time.sleep(3)
    reply = speaker.ask_in(room, "PUT", "send/m.room.message/1", {"body": "hello"}, timeout=70)
    require(reply.status in (200, *BUSY), f"while each poll is answered three times, a message gets {reply}")


@must_hold
def steady_reader_gets_its_whole_answer():
    """A program reads a user's first stream, of 20 MB, at 180 kB/s and without a pause. The control reads ten times as fast."""
    with set_up():
        server = Server("A").start()
        fill_state(server, server.create(), server.user, 18)
        server.ok("the user's rooms", f"{API}/users/{server.user}/rooms")
    status, count, is_whole = read_steadily(server.api_port, f"{API}/users/{server.user}/stream", 1_800_000 if CONTROL else 180_000)
    require(status == 200 and is_whole, f"the stream gets {status}, and is cut off after {count / 1e6:.1f} MB")


@must_hold
def long_polls_cut_no_backup():
    """A backup is read at 500 kB/s beside 1,600 long polls, of the 1,792 that are allowed. The control has 1,000."""
    with set_up():
        server = Server("A").start()
        fill_state(server, server.create(), server.user, 18)
        timeline = in_room(server.create(), "timeline")
        token = server.ok("the timeline", timeline).json["next"]
    keep_polling(server.api_port, f"{timeline}?from={token}&timeout=30000", 1000 if CONTROL else 1600)
    backup = Background(read_steadily, server.api_port, f"{API}/backup", 500_000)
    while backup.is_alive():
        server.call("/health")
        time.sleep(1)
    status, count, is_whole = backup.result()
    require(status == 200 and is_whole, f"the backup gets {status}, and is cut off after {count / 1e6:.1f} MB")


@must_hold
def rooms_with_hidden_history_are_unloaded():
    """A server with 1,024 descriptors joins 220 rooms, in each of which the history visibility hides one earlier
    message from it. It unloads them like any others. In the control the history is shared."""
    with set_up():
        host = Server("A").start()
        server = Server("B", [host])
        limit_descriptors(server, 1024)
        server.start()
        rooms, content = create_rooms(host, 220), {"history_visibility": "shared" if CONTROL else "joined"}
        each(lambda room: (host.send(room, "m.room.history_visibility", content, state_key=""), host.say(room)), rooms)
        each(lambda room: server.settle_in(room, [host]), rooms[:180], 4)
    joins = each(lambda room: server.join(room, [host], "resident", 20).reached("resident"), rooms[180:], 40)
    within(40, lambda: loaded_rooms(server) <= 64)
    loaded, reply = loaded_rooms(server), server.call(f"{API}/rooms", {"creator": server.user})
    require(loaded <= 64, f"after 40 quiet seconds {loaded} rooms are loaded, {joins.count(False)} joins have not ended, "
                          f"and a new room gets {reply}")


@must_hold
def invite_is_taken_back_although_the_client_hangs_up():
    """A client loses its connection while it takes an invite back, and repeats the request. The invited server is told."""
    with set_up():
        server, invitee = homeserver("A", flags=["--set=client.sends_per_second=1000"]).start(), Invitee()
        inviter, body = Person(server, "inviter"), {"user_id": invitee.user}
        rooms = [inviter.create(preset="private_chat") for _ in range(60)]
        for room in rooms:
            inviter.do(room, "invite", invitee.user)
        require(invitee.invited_to == set(rooms), "the invites have not come")
    retries = collections.Counter()
    for number, room in enumerate(rooms):
        if not CONTROL:
            hang_up(inviter, "POST", f"rooms/{escape(room)}/kick", body, 0.0001 * 1.09 ** number)
            time.sleep(0.1)
        retries[inviter.ask_in(room, "POST", "kick", body).status] += 1
    with set_up():
        require(all(inviter.membership(room, invitee.user) == "leave" for room in rooms), "an invite still stands")
    require(within(30, lambda: not invitee.invited_to),
            f"the invited server is not told in {len(invitee.invited_to)} of 60 rooms. The retries got {dict(retries)}")


@must_hold
def server_over_its_budget_is_denied_no_event():
    """A server in the room has used up its budget for large transfers, and asks for an event. It gets that, or 429.

    The budget is small only to save time."""
    with set_up():
        server, asker = Server("A"), Hostile()
        server.flags += ["--set=limits.sender_cpu_percent=1", f'--set=limits.proxies=["{ATTACKER}"]']
        room, asker.agent = server.start().create(), "Synapse"
        asker.become_member(server, room)
        message, (space, *children) = server.say(room), create_rooms(server, 21, creation_content={"type": "m.space"})
        for child in children:
            server.send(space, "m.space.child", {"via": [server.name]}, state_key=child)
            for number in range(17):
                server.send(child, "m.space.child", {"a": [1] * 29_000, "via": [server.name]}, state_key=f"!{number}")
        deadline = time.monotonic() + 100
        while not CONTROL and asker.request(server, "GET", f"{MATRIX}/v1/hierarchy/{escape(space)}").status != 429:
            require(time.monotonic() < deadline, "the budget does not run out")
    reply = asker.request(server, "GET", f"{MATRIX}/v1/event/{escape(message)}")
    require(reply.status in (200, *BUSY), f"an acknowledged event gets {reply}")


@must_hold
def any_invite_can_be_declined():
    """A stranger invites a user to a room whose ID has a NUL. That is refused, or the user can decline it."""
    with set_up():
        server, stranger = homeserver("A").start(), Hostile()
        user, room = Person(server, "user"), "!" + "A" * 42 + ("A" if CONTROL else "\0")
        stranger.introduce(server, user.create())
    invite = stranger.event(room, "m.room.member", {"membership": "invite"}, ["$" + "A" * 43], [], state_key=user.id)
    create = {"type": "m.room.create", "state_key": "", "sender": stranger.user, "content": {}}
    stranger.request(server, "PUT", f"{MATRIX}/v2/invite/{escape(room)}/{escape(event_id(invite))}",
                     {"room_version": "12", "event": invite, "invite_room_state": [create]})
    is_shown = lambda: room in user.ok("GET", "sync")["rooms"]["invite"]
    if within(3, is_shown):
        reply = user.ask_in(room, "POST", "leave", {})
        require(within(10, lambda: not is_shown()), f"declining gets {reply}, and the invite stays in /sync")


@must_hold
def server_that_has_left_gives_no_old_summary():
    """A server leaves a public room, which is then closed. It does not tell strangers that the room is public.

    In the control it stays."""
    with set_up():
        host, stranger = Server("A").start(), Hostile()
        server, room = Server("B", [host]).start(), host.create()
        server.settle_in(room, [host])
        stranger.introduce(server, room)
        if not CONTROL:
            server.set_membership(room, server.user, "leave")
            require(within(10, lambda: host.membership(room, server.user) == "leave"), "the leave does not arrive")
            time.sleep(3)
        host.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
    ask = lambda: stranger.request(server, "GET", f"{MATRIX}/v1/hierarchy/{escape(room)}")
    if not within(35, lambda: ask().status != 200):
        require(False, f"35 s after the room was closed, a stranger gets its summary, with join_rule {ask().json['room']['join_rule']}")


@must_hold
def denied_server_learns_nothing_of_later_events():
    """A server that the ACL denies has the IDs of later events. It cannot find out which of them is a moderator's
    redaction, nor in which order they came. In the control it was never in the room."""
    with set_up():
        server, asker = Server("A").start(), Hostile()
        room = server.create()
        asker.introduce(server, room) if CONTROL else asker.become_member(server, room)
        server.send(room, "m.room.server_acl", {"allow": ["*"], "deny": [ATTACKER]}, state_key="")
        later = [server.say(room)]
        later.append(server.send(room, "m.room.redaction", {"redacts": later[0]}))
        time.sleep(3)
    question = question_about(server, room, later[1:], [later[:1]], later)
    replies = {"marks": ask(asker, server, room, question),
               "descent": ask(asker, server, room, replace(question, events=dict.fromkeys(later, ANY_STATE))),
               "marked": asker.request(server, "POST", in_room(room, "marked"), {
                   "heads": later[1:], "subject": {"page": {"base": later[:1]}}, "witnesses": [], "threshold": 0})}
    require(all(it.status == 403 for it in replies.values()), f"it is told { {name: str(it) for name, it in replies.items()} }")


@must_hold
def one_question_of_a_banned_server_holds_up_no_room():
    """In a room with large power levels that have often changed, a banned server asks for the marks of as many of its
    messages as a question holds. No send waits for 3 seconds. In the control it names one."""
    with set_up():
        server, asker = Server("A").start(), Hostile()
        room = server.create()
        join, auth = asker.become_member(server, room)
        messages = [asker.message(room, [join], auth)]
        for _ in range(0 if CONTROL else 511):
            messages.append(asker.message(room, [event_id(messages[-1])], auth))
        require(asker.push(server, messages), "an honest message is refused")
        users = {f"@{number}:a.test": 1 for number in range(3700)}
        for number in range(70):
            levels = server.send(room, "m.room.power_levels", {"users": users, "events_default": 1, "kick": number}, state_key="")
        server.set_membership(room, asker.user, "ban")
        question = question_about(server, room, [levels], events=map(event_id, messages))
    asking, waits = Background(ask, asker, server, room, question), []
    while asking.is_alive() or not waits:
        began = time.monotonic()
        server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {}}, timeout=60)
        waits.append(time.monotonic() - began)
    require(max(waits) < 3, f"one request keeps a send waiting for {max(waits):.1f} s")
    with set_up():
        require(asking.result().status in (200, 429), f"the question gets {asking.result()}")


@must_hold
def first_sync_after_a_start_claims_no_old_evidence():
    """A server is down for 35 seconds, in which its user is banned, and comes back cut off. Its first sync does not
    call the room caught up. In the control it is only cut off."""
    with set_up():
        links, host = Links(), Server("A")
        server = homeserver("B", [host], links=links)
        links.attach(host)
        room, user = host.start().create(), Person(server.start(), "user")
        user.join(room, host)
        status = lambda: user.ok("GET", "sync")["rooms"]["join"][room]["account_data"]["events"][0]["content"]
        require(within(30, lambda: status()["caught_up"]), "the room does not catch up")
        time.sleep(3)
        if not CONTROL:
            server.process.terminate()
            server.process.wait()
        links.cut_off(server)
        time.sleep(1)
        host.set_membership(room, user.id, "ban")
        time.sleep(35)
        CONTROL or server.start()
    time.sleep(10)
    claim = server.state(room).json
    require(not status()["caught_up"], f"/sync says caught_up: true, while the room's state says {claim['caught_up']}, heard: {claim['heard']}")


@must_hold
def withheld_content_keeps_no_room_loaded():
    """A server in a room sends only the redacted copy of one message. The room must still be unloaded. In the control the message is whole."""
    with set_up():
        server, other = homeserver("A", flags=["--set=limits.rooms_kept_loaded=0", "--set=limits.idle_room_ms=100"]).start(), Hostile()
        join, auth = other.become_member(server, room := server.create())
        message = other.message(room, [join], auth, "words")
        require(other.push(server, [message if CONTROL else message | {"content": {}}]), "the message is refused")
        server.set_membership(room, other.user, "ban")
    require(within(40, lambda: loaded_rooms(server) == 0), "40 quiet seconds after that server's ban, the room is still loaded")


def stranger_in_many_rooms_keeps_no_other_room_closed():
    """A server with 256 descriptors has 60 public rooms. One that speaks only Matrix joins as many as it can, and then says nothing.
    The operator must still be able to make a room. In the control it joins five."""
    with set_up():
        server, other = Server("A"), Hostile()
        server.flags += ["--set=limits.rooms_kept_loaded=0", "--set=limits.idle_room_ms=500"]
        limit_descriptors(server, 256)
        rooms, other.agent = create_rooms(server.start(), 60), "Synapse"
    for room in rooms[:5 if CONTROL else 60]:
        if other.try_join(server, room)[1].status != 200:
            break
    reply = patiently(30, lambda: server.call(f"{API}/rooms", {"creator": server.user}))
    require(reply.status == 200, f"after 30 quiet seconds {loaded_rooms(server)} rooms are loaded, and a new room gets {reply}")


run([withheld_content_keeps_no_room_loaded, stranger_in_many_rooms_keeps_no_other_room_closed,
     slow_histories_stop_no_other_room, crowd_of_clients_stops_no_server, long_polls_of_clients_block_no_send,
     steady_reader_gets_its_whole_answer, long_polls_cut_no_backup, rooms_with_hidden_history_are_unloaded,
     invite_is_taken_back_although_the_client_hangs_up, server_over_its_budget_is_denied_no_event,
     any_invite_can_be_declined, server_that_has_left_gives_no_old_summary, denied_server_learns_nothing_of_later_events,
     first_sync_after_a_start_claims_no_old_evidence],
    busy=[one_question_of_a_banned_server_holds_up_no_room])
