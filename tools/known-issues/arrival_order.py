"""Events that are posted before their key or their create event, and answers that depend on the order of arrival."""
import json
import threading
import time

from lib.federation import API, HONEST, Server, escape, in_room, patiently
from lib.hostile import new_key
from lib.resolver import LEVELS, MEMBER, Written, approve, keys_file, post
from lib.scenarios import (
    CONTROL,
    FOLDER,
    eventually,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    throughout,
)


def require_resolved(server, room, event, what):
    reply = server.state(room.id, event.id)
    named = f" (missing_keys: {reply.json['missing_keys']})" if reply.status == 409 else ""
    require(reply.status == 200, f"{what} gets {reply}{named}")


@must_hold
def one_parked_room_too_many():
    """A parked create event for which `limits.rooms` leaves no place keeps no other room's events parked."""
    with set_up():
        room, further = Written(12), Written(12, "b.invalid")
        join, gap, behind_gap = room.join("@bob:b.invalid"), room.say(), room.say()
        server = Server("A", keys=keys_file("a.invalid"))
        server.flags.append("--set=limits.rooms=1")
        post(server.start(), [it for it in room.events if it is not gap])
        if not CONTROL:
            server.post([further.create.line])  # refusing it is fine
        approve(server, "b.invalid")
    eventually(40, lambda: require_resolved(server, room, join, "an acknowledged join of the held room, whose key is known,"))
    reply = patiently(10, lambda: server.state(room.id, behind_gap.id))
    require(reply.status == 409 and reply.json["missing"] == [gap.id], f"an event that lacks its parent gets {reply}")


@must_hold
def second_key_comes_late():
    """An event that its server has signed with two keys resolves once either is known, whichever came first."""
    with set_up():
        room = Written(12)
        join, message = room.join("@bob:b.invalid"), room.say()
        if not CONTROL:
            join.sign("b.invalid", "ed25519:a", new_key())
        key_first, key_last = (Server(label, keys=keys_file("a.invalid")).start() for label in "AB")
        approve(key_first, "b.invalid")
        post(key_first, room.events)
        post(key_last, room.events)
        approve(key_last, "b.invalid")
        eventually(10, lambda: require_resolved(key_first, room, message, "the server that had the key first"))
    eventually(40, lambda: require_resolved(key_last, room, message, "a server with the same events and keys as one that resolves them"))


@must_hold
def redacted_join_before_create():
    """A redacted join of room version 8 that was acknowledged is not denied once the create event has come."""
    with set_up():
        room = Written(8)
        join = room.join("@bob:a.invalid", displayname="Bob")
        server = Server("A", keys=keys_file("a.invalid")).start()
        saved = server.post([join.line if CONTROL else join.redacted_line])
        post(server, room.events[:-1])
    if not saved:
        return "the copy is refused at once"

    def check():
        for path in "state", "events":
            reply = server.call(in_room(room.id, f"{path}/{escape(join.id)}"))
            require(reply.status != 404, f"the join was listed as saved, and `{path}` now gets {reply}")
    throughout(5, check)


@must_hold
def levels_before_create_and_key():
    """Good power levels of room version 10 are saved, or get a retry hint, before their key and their create event."""
    with set_up():
        room, bob = Written(10), "@bob:b.invalid"
        room.join(bob)
        room.set_levels(room.creator, {bob: 100})
        room.set_levels(bob, {bob: 100}, invite=50)
        message = room.say()
        server = Server("A", keys=keys_file("a.invalid")).start()
    retried = []
    for event in room.events if CONTROL else reversed(room.events):
        reply = server.call(f"{API}/events", event.line)
        if reply.status in (429, 503):
            retried.append(event)
        else:
            require(reply.status == 200, f"a good event gets {reply}")
            require(not reply.json["refused"], f"a good {event.fields['type']} is refused for good: {reply.json['refused']}")
    for event in retried:
        post(server, [event])
    approve(server, "b.invalid")
    eventually(20, lambda: require_resolved(server, room, message, "the last event"))


@must_hold
def rejected_create_event():
    """A create event that the rules reject is refused, or gets its verdict. It does not get 503 for ever."""
    with set_up():
        room = Written(12, additional_creators=["@bob:a.invalid" if CONTROL else "bob"])
        server = Server("A", keys=keys_file("a.invalid")).start()
    if room.create.id not in server.post([it.line for it in room.events]):
        return "it is refused at once"
    for event in room.events[:2]:
        reply = patiently(30, lambda: server.state(room.id, event.id))  # noqa: B023
        require(reply.status == 200, f"an acknowledged event that lacks no ancestor and no key still gets {reply} after 30 s")


@must_hold
def saved_event_named_as_missing():
    """`missing` names the ancestors that have not come, and no acknowledged event that only waits for its key."""
    with set_up():
        room = Written(12)
        gap = room.say()
        room.join("@bob:b.invalid")
        if not CONTROL:
            room.say()  # under a known key, between two events under unknown ones
        last = room.join("@cy:c.invalid")
        server = Server("A", keys=keys_file("a.invalid")).start()
        post(server, [it for it in room.events if it is not gap])
    reply = patiently(10, lambda: server.state(room.id, last.id))
    require(reply.status == 409, f"an event behind a gap gets {reply}")
    named = ["the gap" if it == gap.id else "an acknowledged event" for it in reply.json["missing"]]
    require(named == ["the gap"], f"`missing` names {named}")


@must_hold
def flipped_bit_in_last_line():
    """A line of an export in which one bit has flipped counts as waiting, even if it is still JSON."""
    with set_up():
        room, bob = Written(12), "@bob:a.invalid"
        join = room.join(bob)
        cited = [room.state[LEVELS, ""].id, room.state[MEMBER, room.creator].id, join.id]
        ban = room.add(room.creator, MEMBER, {"membership": "ban"}, bob, auth_events=cited)
    for number, spot in enumerate([b"{"] if CONTROL else [b"auth_events", b"$", room.id[5:].encode()]):
        line = bytearray(ban.line)
        line[line.index(spot)] ^= 1
        (file := FOLDER / "events.jsonl").write_bytes(b"".join(it.line + b"\n" for it in room.events[:-1]) + line + b"\n")
        for command, *more in ["resolve", "--json"], ["import", "--data", FOLDER / f"data{number}"]:
            done = execute(program("roomstate"), command, file, "--keys", keys_file("a.invalid"), *more)
            require(done.returncode != 0, f"with a flipped bit in the ban's `{spot.decode()}`, `{command}` leaves it out and exits with 0")


@must_hold
def large_file_newest_first():
    """The import of a whole room, newest first and larger than `limits.parked_mib`, succeeds or is refused. It is not told to retry for ever."""
    with set_up():
        room = Written(12)
        for _ in range(10_000):
            room.say()
        server = Server("A", keys=keys_file("a.invalid"))
        server.flags.append("--set=limits.parked_mib=1")
        server.start()
    body = b"".join(it.line + b"\n" for it in (room.events if CONTROL else reversed(room.events)))
    (file := FOLDER / "events.jsonl").write_bytes(body)
    url = f"http://{HONEST}:{server.api_port}{API}/import"

    def check():
        time.sleep(1)
        status = execute("curl", "-s", "-o", FOLDER / "answer", "-w", "%{http_code}", "--data-binary", f"@{file}", url).stdout
        require(int(status) not in (0, 100, 429, 503), f"an idle server still answers each retry of the import with {int(status)}")
    eventually(30, check)


@must_hold
def other_room_is_released():
    """"not yet resolvable" comes at once in a small room, while the parked events of a large one enter theirs."""
    with set_up():
        small, large = Written(12, name="small"), Written(12, name="large")
        gap, behind_gap = small.say(), small.say()
        for _ in range(120_000):
            large.say()
        server = Server("A", keys=keys_file("a.invalid")).start()
        post(server, [it for it in small.events if it is not gap])
    body = b"".join(it.line + b"\n" for it in (large.events if CONTROL else reversed(large.events)))
    (importing := threading.Thread(target=lambda: server.call(f"{API}/import", body, timeout=120), daemon=True)).start()
    while importing.is_alive():
        began = time.monotonic()
        reply = patiently(60, lambda: server.call(in_room(small.id, f"state/{escape(behind_gap.id)}"), timeout=60))
        took = time.monotonic() - began
        require(reply.status == 409 and took < 3, f"a room of six events takes {took:.1f} s to answer {reply}")
        time.sleep(0.1)


@must_hold
def small_certificate_after_long_chain():
    """The certificate inside an answer stays small, or is left out, after a join that does not cite its user's 30,000 earlier ones."""
    with set_up():
        room, bob = Written(11), "@bob:a.invalid"
        for number in range(30_000):
            room.join(bob, displayname=str(number))
        if not CONTROL:
            del room.state[MEMBER, bob]
        room.join(bob)
        message = room.say()
        server = Server("A", keys=keys_file("a.invalid")).start()
        for first in range(0, len(room.events) - 1, 1000):
            post(server, room.events[:-1][first:first + 1000])
    for path, what in ("state", "the current state"), (f"state/{escape(message.id)}", "the state at the next message"):
        began = time.monotonic()
        reply = patiently(30, lambda: server.call(in_room(room.id, path), timeout=60))  # noqa: B023
        require(reply.status == 200, f"{what} gets {reply}")
        require(len(reply.body) < 2_000_000, f"{what} has {reply.json['entries']} entries, and its answer takes "
                                             f"{len(reply.body) / 1e6:.1f} MB and {time.monotonic() - began:.1f} s")
        post(server, [message])


@must_hold
def audit_in_two_orders():
    """`roomstate audit` says the same about the same events, in whatever order the file has them."""
    with set_up():
        room, bob = Written(11), "@bob:a.invalid"
        room.join(bob)
        room.set_levels(room.creator, {bob: 50})
        old = room.add(room.creator, "m.room.topic", {"topic": "old"}, "")
        new = room.add(bob, "m.room.topic", {"topic": "new"}, "", origin_server_ts=old.fields["origin_server_ts"] - 5)  # a slow clock
        message = room.say([old])
        by_the_clock = room.say([new, message])
        by_demotion = room.say([new, room.set_levels(room.creator, parents=[old])])
        room.say([by_the_clock, by_demotion])
        other_order = [it for it in room.events[:-1] if it is not by_the_clock] + [by_the_clock, room.events[-1]]
    found = []
    for events in room.events, room.events if CONTROL else other_order:
        (file := FOLDER / "events.jsonl").write_bytes(b"".join(it.line + b"\n" for it in events))
        done = execute(program("roomstate"), "audit", file, "--keys", keys_file("a.invalid"), "--json")
        found.append(sorted((it["kind"], it["at"][:9]) for it in map(json.loads, done.stdout.splitlines()) if it.get("lost") == new.id))
    with set_up():
        require(all(found), "the audit does not find the lost topic")
    require(found[0] == found[1], f"the lost topic is {found[0]} in one order of lines, and {found[1]} in the other")


if __name__ == "__main__":
    run(light=[one_parked_room_too_many, second_key_comes_late, redacted_join_before_create, levels_before_create_and_key,
               rejected_create_event, saved_event_named_as_missing, flipped_bit_in_last_line, large_file_newest_first, audit_in_two_orders],
        busy=[other_room_is_released, small_certificate_after_long_chain])
