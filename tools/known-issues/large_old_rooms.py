"""The main job on real input: witnesses and a newcomer get into a large, old and busy room that a real Synapse has made.

Each server has only the settings that the operator's guide gives it. The scenarios assert outcomes, and print the times.
"""
import itertools
import time

from lib.clients import MEMBER, Person, homeserver
from lib.federation import API, Server, escape, in_room
from lib.gaps import Home, await_event, await_state, entries, unreachable
from lib.hostile import Hostile, event_id, now_ms
from lib.scenarios import (
    CONTROL,
    Background,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

LEVELS, TROLL = "m.room.power_levels", "@troll:example.org"
SERVERS, VANISHED, USERS_EACH = 30, 10, 100
KEY_LIFE_MS, PATIENCE_S = 30_000, 180


class SmallServer(Hostile):
    """An honest Matrix server that takes transactions and keeps no history. Its key is valid for a short time from each request."""

    def __init__(self):
        super().__init__()
        self.agent, self.port = "Other/1", int(self.name.rsplit(":", 1)[1])

    def _answer(self, path):
        self.valid_until = now_ms() + KEY_LIFE_MS
        status, headers, body = (200, {}, b'{"pdus":{}}') if "/v1/send/" in path else super()._answer(path)
        return status, headers | {"Content-Type": "application/json"}, body

    def bring_users(self, home, room):
        """All its users join, one after the other."""
        join, reply = self.try_join(home, room)
        require(reply.status == 200, f"a join gets {reply}")
        self.join, joins = event_id(join), [join]
        for number in range(1, USERS_EACH):
            user, content = f"@user{number}:{self.name}", {"membership": "join", "displayname": f"User {number}"}
            joins.append(self.event(room, MEMBER, content, [event_id(joins[-1])], join["auth_events"],
                                    sender=user, state_key=user, depth=join["depth"] + number))
        require(self.push(home, joins[1:], patience=60), "Synapse refuses the joins")
        await_event(home, event_id(joins[-1]), 120)
        home.tell(room, "welcome")  # a purge keeps state events, so only messages leave gaps

    def ban_as_moderator(self, home, room, user):
        levels = home.send(room, LEVELS, home.in_room(home.token, room, "GET", f"state/{LEVELS}/") | {"users": {self.user: 50}}, "")
        (depth,), = home.rows("select depth from events where event_id = ?", levels)
        ban = self.event(room, MEMBER, {"membership": "ban"}, [levels], [levels, self.join], state_key=user, depth=depth + 1)
        self.push(home, [ban])
        await_event(home, event_id(ban))


@set_up()
def old_room():
    """Thirty servers bring 3,000 members. Ten of them then vanish and their keys expire, but not in the control. One of those has banned a troll."""
    home = Home().start()
    room, servers = home.create(room_alias_name="lobby"), [SmallServer() for _ in range(SERVERS)]
    for server in servers[:VANISHED]:
        server.bring_users(home, room)
    servers[0].ban_as_moderator(home, room, TROLL)
    if not CONTROL:
        unreachable(*servers[:VANISHED])
    for server in servers[VANISHED:]:
        server.bring_users(home, room)
    if not CONTROL:
        time.sleep(max(0, max(it.valid_until for it in servers[:VANISHED]) - now_ms()) / 1000)
    require(sum(kind == MEMBER for kind, _ in home.entries(room)) > SERVERS * USERS_EACH, "the room is too small")
    return home, room


class Talk:
    """Synapse's user speaks twice a second, whenever Synapse is up."""

    def __init__(self, home, room):
        self.said = []
        Background(self._go_on, home, room)
        with set_up():
            require(within(30, lambda: self.said), "nobody speaks")

    def _go_on(self, home, room):
        for number in itertools.count():
            began = time.monotonic()
            reply = home.ask("PUT", f"/rooms/{escape(room)}/send/m.room.message/talk{number}", {"msgtype": "m.text", "body": "hello"})
            if reply.status == 200:
                self.said.append(reply.json["event_id"])
            time.sleep(max(0, began + 0.5 - time.monotonic()))


@set_up()
def purge(home, room):
    home.purge(room, home.tell(room))
    home.stop()  # its caches still have the events
    home.start()


def witness(label, home, *settings):
    server = Server(label, notaries=[home])
    server.flags += [f"--set={it}" for it in (f'auto_join=["#lobby:{home.name}"]', *settings)]
    return server


def join_status(server, room):
    reply = server.call(in_room(room, "join"))
    return reply.json if reply.status == 200 else {"error": str(reply)}


def get_ready(server, home, room, talk):
    """Starts a witness. Returns the seconds until it is a resident that follows the talk."""
    began = time.monotonic()
    server.start()
    is_in = within(PATIENCE_S, lambda: join_status(server, room).get("stage") == "resident")
    require(is_in, f"after {PATIENCE_S} s the join of {server} says {str(join_status(server, room))[:300]}")
    await_state(server, room, talk.said[-1])
    seconds = time.monotonic() - began
    throughout(1, lambda: require_no_old_events_owed(server, home))
    return seconds


def require_no_old_events_owed(server, home):
    """Synapse must not be sent the history that it has just given, since a newcomer's first message would wait behind that."""
    debts = (server.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("undelivered") or []
    require(all(it["owed"] < 10 for it in debts if it["server"] == home.name), f"{server} owes {debts[:3]}")


def require_synapse_s_state(server, home, room):
    require(within(30, lambda: entries(server, room) == home.entries(room)), f"{server} and Synapse have different states")


@must_hold
def newcomer_joins_a_large_old_room_on_fresh_witnesses():
    """Two fresh witnesses resolve the room. A third server's client joins by alias on their word, and talks.

    Then Synapse purges the history, and a further witness gets in. In the control no server vanishes.
    """
    home, room = old_room()
    talk, witnesses = Talk(home, room), [witness("X", home), witness("Y", home)]
    ready_s = [it.result() for it in [Background(get_ready, server, home, room, talk) for server in witnesses]]
    for server in witnesses:
        require(server.state(room, talk.said[0]).status == 200, f"the state on {server} is not resolved")
        require_synapse_s_state(server, home, room)

    with set_up():
        newcomer = homeserver("N", notaries=[home], witnesses=witnesses, flags=["--set=witnesses.threshold=2"]).start()
        ada = Person(newcomer, "ada")
    began = time.monotonic()
    proof = ada.join(f"#lobby:{home.name}")["org.roomstate.join"]
    joined_s = time.monotonic() - began
    message = ada.say(room)
    await_event(home, message, 60)
    heard_s = time.monotonic() - began
    is_verified = proof["basis"] == "witnesses" and set(proof["witnesses"]) == {it.name for it in witnesses}
    require(is_verified, f"the join took {joined_s:.1f} s, and rests on {proof}")
    require(home.ask("GET", f"/rooms/{escape(room)}/event/{escape(message)}").status == 200, "Synapse's user cannot read the message")
    ada.await_event(room, home.tell(room), 90)
    require(ada.membership(room, TROLL) == "ban", "the newcomer lacks the ban")

    purge(home, room)
    late = witness("Z", home, f"assume.from={home.name}")
    late_s = get_ready(late, home, room, talk)
    for server in (*witnesses, late):
        require_synapse_s_state(server, home, room)
    return (f"the witnesses are ready after {ready_s[0]:.1f} and {ready_s[1]:.1f} s, the client has joined after {joined_s:.2f} s, "
            f"its message is on Synapse after {heard_s:.2f} s, and after the purge a witness is ready in {late_s:.1f} s")


@must_hold
def first_witness_gets_into_a_large_purged_room():
    """Synapse purges the history before any witness has it. A fresh witness names it in `assume.from`, and gets its state.

    In the control no server vanishes, and nothing is purged.
    """
    home, room = old_room()
    if not CONTROL:
        purge(home, room)
    talk, server = Talk(home, room), witness("X", home, f"assume.from={home.name}")
    ready_s = get_ready(server, home, room, talk)
    require_synapse_s_state(server, home, room)
    return f"the witness is ready after {ready_s:.1f} s"


run([newcomer_joins_a_large_old_room_on_fresh_witnesses, first_witness_gets_into_a_large_purged_room], seconds=900)
