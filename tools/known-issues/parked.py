"""Events that wait for a key."""
import time

from lib.federation import API, Server
from lib.hostile import MATRIX, Hostile, event_id, new_key, now_ms, public
from lib.scenarios import CONTROL, require, run, set_up, within


@set_up()
def create(server, **options):
    return server.ok("a new room", f"{API}/rooms", {"creator": server.user} | options).json["room_id"]


def transaction(hostile, to, *events):
    body = {"origin": hostile.name, "origin_server_ts": now_ms(), "pdus": events}
    return hostile.request(to, "PUT", f"{MATRIX}/v1/send/{now_ms()}", body)


@set_up()
def launch(server):
    """Starts a server that need not become ready."""
    server.launch()
    require(within(20, lambda: server.call("/health").status == 200), f"{server} does not start")


def stop(server):
    server.process.terminate()
    server.process.wait()


@set_up()
def flip_a_bit(server, pattern, text):
    """In the first place where a stopped server's file has this text."""
    file = next(file for file in server.data.glob(pattern) if text.encode() in file.read_bytes())
    data = bytearray(file.read_bytes())
    data[data.index(text.encode()) + 3] ^= not CONTROL
    file.write_bytes(data)


def a_rejected_event_that_a_parked_one_cites_is_kept():
    """A member's rejected event waits, and its accepted child is parked. All are acknowledged, so the child must resolve."""
    a, evil = Server("A").start(), Hostile()
    join, auth = evil.become_member(a, room := create(a, notaries=[]))
    first = evil.event(room, "m.room.member", {"membership": "join"}, [join], evil.join_auth, state_key=evil.user)
    rejected = evil.event(room, "m.room.name", {}, [event_id(first)], [auth[0], event_id(first)], state_key="")
    old, (evil.key, evil.key_id) = (evil.key, evil.key_id), (key := new_key(), "ed25519:b")
    child = evil.message(room, [event_id(rejected)], auth, "the child")
    evil.key, evil.key_id = old
    for it in (first, rejected, child) if CONTROL else (rejected, child, first):
        reply = transaction(evil, a, it)
        if reply.status != 200 or reply.json["pdus"].get(event_id(it)):
            return f"an event is refused: {reply}"
        time.sleep(0.3)
    a.ok("an approval", f"{API}/keys/approve", {"server": evil.name, "key_id": "ed25519:b", "key": public(key)})
    require(within(15, lambda: a.state(room, event_id(child)).status == 200),
            f"A gives {a.state(room, event_id(rejected))} for the rejected one, and {a.state(room, event_id(child))} for its child")


def a_bit_in_the_servers_log_costs_one_parked_event():
    """A bit flips in server.db-wal of a server without replicas. The intact parked events after it are kept."""
    a, evil = Server("A").start(), Hostile()
    join, auth = evil.become_member(a, room := create(a, notaries=[]))
    stop(a)
    a.start()
    old, evil.key, evil.key_id = (evil.key, evil.key_id), new_key(), "ed25519:b"
    events = [evil.message(room, [join], auth, text) for text in ("DAMAGED", "one", "two")]
    evil.key, evil.key_id = old
    for it in events:
        transaction(evil, a, it)
    a.kill()
    CONTROL or flip_a_bit(a, "server.db-wal", "DAMAGED")
    launch(a)
    a.call(f"{API}/losses/accept", b"")
    a.require_ready()
    lost = [it for it in events[1:] if a.state(room, event_id(it)).status == 404]
    require(not lost, f"{len(lost)} of the 2 intact parked events give 404")


run([a_rejected_event_that_a_parked_one_cites_is_kept, a_bit_in_the_servers_log_costs_one_parked_event], seconds=100)
