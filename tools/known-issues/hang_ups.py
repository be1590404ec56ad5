"""Requests that are repeated after their answer was lost."""
import collections
import contextlib
import json
import os
import random
import socket
import time

from lib.federation import HONEST, in_room, patiently, start_all
from lib.joins import Reader, try_send
from lib.members import Front, Room
from lib.replicas import replicas
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within


@must_hold
def member_makes_one_event_although_its_client_hangs_up():
    """A member's client sends each message several times under one txn_id, and hangs up on all tries but the last, as after a time-out.
    The room must have each message once. In the control the client waits for all answers."""
    room = Room()
    with set_up():
        member, reader = room.let_in(), Reader(room.admin, room.id)
        core = {random.choice(sorted(os.sched_getaffinity(0)))}  # On one core its threads overtake each other more often.
        for thread in os.listdir(f"/proc/{member.process.pid}/task"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread), core)
    counts, deadline = collections.Counter(), time.monotonic() + 45

    def begin(words):
        body = json.dumps({"sender": member.user, "type": "m.room.message", "content": {"body": words}, "txn_id": words})
        link = socket.create_connection((HONEST, member.api_port), 30)
        link.sendall(f"POST {in_room(room.id, 'send')} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        return link

    def talk(name):
        number = 0
        while time.monotonic() < deadline and max(counts.values(), default=0) < 2:
            words = f"{name} {(number := number + 1)}"
            for link in [begin(words) for _ in range(6)]:
                with link:
                    link.recv(4096) if CONTROL else time.sleep(random.uniform(0, 0.0005))
            patiently(20, lambda it=words: try_send(member, room.id, {"body": it}, txn_id=it))
            time.sleep(0.02)

    talkers = [Background(talk, name) for name in "ab"]
    while any(it.is_alive() for it in talkers):
        time.sleep(1)
        reader.read()
        counts = collections.Counter(it["event"]["content"].get("body") for it in reader.items if it["event"]["type"] == "m.room.message")
    with set_up():
        for talker in talkers:
            talker.result()
        require(counts, "no message has arrived")
    doubled = [words for words, count in counts.items() if count > 1]
    require(not doubled, f"{len(doubled)} of {len(counts)} transactions have made more than one event")
    return f"{len(counts)} transactions"


@must_hold
def equal_request_continues_although_a_retry_has_timed_out():
    """A send without a txn_id is refused while the server's replica is paused, and the refusal names its event. The client's first retry
    times out, and its second succeeds. That must continue with the named event. In the control the client waits for the first retry's answer."""
    server, replica = pair = replicas("AB", limits__copy_timeout_ms=3000)
    body = {"sender": server.user, "type": "m.room.message", "content": {"body": "hello"}}
    with set_up():
        start_all(pair)
        path = in_room(server.create(), "send")
        replica.pause()
        require(b'"event_id"' in (refusal := server.call(path, body)).body and refusal.status == 429, f"the first request gets {refusal}")
        require((retry := server.call(path, body, 20 if CONTROL else 1)).status == (429 if CONTROL else 0), f"the first retry gets {retry}")
        time.sleep(1)
        replica.resume()
    require(server.ok("the second retry", path, body, 30).json["event_id"] == refusal.json["event_id"], "the second retry makes a second event")


@must_hold
def equal_request_continues_after_a_handover():
    """The witnesses save a member's message, and their answers are lost. The refusal names the event. The member becomes a resident,
    and the equal request must continue with that event. In the control it stays a member."""
    room, losing = Room(), []
    member = room.newcomer()

    def meddle(endpoint, _, forward):
        if endpoint == "deliver" and losing:
            room.links.cut_off(member)
            forward()
            return 502, b"{}"
    with set_up():
        for witness in room.witnesses:
            Front(room.links, member, witness).meddle = meddle
        room.let_in(member)
        losing.append(True)
        refusal = try_send(member, room.id, {"body": "once"})
        require(refusal.status in (429, 503) and b'"event_id"' in refusal.body, f"the first request gets {refusal}")
        losing.clear()
        room.links.heal()
        if not CONTROL:
            member.settle_in(room.id, room.others)
            require(within(60, lambda: (it := member.state(room.id)).status == 200 and "member" not in it.json), "it does not hand over")
    retry = patiently(20, lambda: try_send(member, room.id, {"body": "once"}))
    require(retry.status == 200, f"the retry gets {retry}")
    copies = lambda: room.admin.call(in_room(room.id, "timeline?limit=50")).body.count(b'"once"')
    require(retry.json["event_id"] == refusal.json["event_id"], f"the retry makes a second event: {within(5, lambda: copies() > 1) and copies()} are shown")


run([equal_request_continues_after_a_handover, member_makes_one_event_although_its_client_hangs_up, equal_request_continues_although_a_retry_has_timed_out])
