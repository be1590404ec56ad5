"""One client that does as the specification says, across each change of what its server holds."""
from lib.clients import Person, await_fed, become_member, homeserver
from lib.federation import start_all
from lib.gaps import (
    Home,
    await_state,
    cross_by_hand,
    make_gap,
    start_together,
    withdraw,
)
from lib.members import Links
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up

QUICK = ["--set=client.sends_per_second=2000"]


class ModelClient(Person):
    """It keeps every event that it gets. After `limited` it pages back to its last token, or to the start if that has expired."""

    def __init__(self, server, name):
        super().__init__(server, name)
        self.events, self.since_limited, self.repeats = {}, set(), 0

    def follow(self, room):
        since = self.since
        timeline = self.sync(200)["join"].get(room, {}).get("timeline", {})
        events = timeline.get("events", [])
        if timeline.get("limited"):
            has_expired = self.ask_in(room, "GET", "messages", dir="b", limit=1, to=since).status == 400
            events = self.scroll(room, timeline["prev_batch"], None if has_expired else since, 500) + events
            self.since_limited = set()
        for event in timeline.get("events", []):
            self.repeats += event["event_id"] in self.since_limited
            self.since_limited.add(event["event_id"])
        self.events |= {it["event_id"]: it for it in events}

    def require_like(self, other, room, occasion):
        """It must come to have the messages and the state that a fresh reader gets."""
        def check():
            self.follow(room)
            lacking = [it["content"] for it in other.scroll(room, limit=500) if it["type"] == "m.room.message" and it["event_id"] not in self.events]
            require(not lacking, f"after {occasion} the client lacks {len(lacking)} messages, such as {lacking[:1]}")
            true = {(it["type"], it["state_key"], it["event_id"]) for it in other.ok_in(room, "GET", "state")}
            own = {(*key, it["event_id"]) for key, it in self.states[room].items() if "org.roomstate.removes" not in it.get("unsigned", {})}
            require(own == true, f"after {occasion} the client has {own - true}, and lacks {true - own}")
            require(self.places[room] == "join", f"after {occasion} the client has the room under {self.places[room]}")
        eventually(40, check)
        require(not self.repeats, f"after {occasion}, {self.repeats} events have come twice without `limited`")


def go_on(person, room, occasion, messages=15):
    for number in range(messages):
        person.say(room, f"{occasion} {number}")
    return person.put(room, "m.room.topic", {"topic": occasion})


@must_hold
def client_follows_a_gap_a_heal_a_handover_and_a_refill():
    """Its server is a member that is cut off for long, sees a partition heal, becomes a resident, and loses its disk.
    In the control the room only goes on."""
    with set_up():
        links = Links()
        a, b, replica = (homeserver(label, links=links, flags=QUICK) for label in ("A", "B", "R"))
        server = homeserver("M", witnesses=[a], links=links, flags=QUICK)
        replica.name_as("witness", [a])
        for it in server, replica:
            it.name_as("replica", [server, replica])
        start_all([a, b, replica, server])
        ada, mod, client = Person(a, "ada"), Person(b, "mod"), ModelClient(server, "mia")
        mod.join(room := ada.create(), a)
        mod.await_event(room, ada.set_level(room, mod, 50))
        become_member(server, room, b)
        client.join(room)
    client.require_like(ada, room, "its join")

    with set_up():
        CONTROL or links.cut_off(server)
        mod.await_event(room, go_on(ada, room, "gap", 700))
        links.heal()
    client.require_like(ada, room, "a gap")

    with set_up():
        CONTROL or links.cut_off(b)
        mod.put(room, "m.room.name", {"name": "loses"})
        go_on(mod, room, "one side")
        ada.set_level(room, mod, 0)
        go_on(ada, room, "the other side")
        client.follow(room)
        links.heal()
        ada.await_event(room, mod.say(room))
    client.require_like(ada, room, "a heal")

    with set_up():
        await_fed(server, room)
        go_on(ada, room, "before the handover")
        CONTROL or server.settle_in(room, [b])
        last = go_on(ada, room, "handover")
    client.require_like(ada, room, "a handover")

    with set_up():
        if not CONTROL:
            await_state(replica, room, last)
            server.wipe()
        go_on(ada, room, "refill")
        CONTROL or server.start()
    client.require_like(ada, room, "a refill")


@must_hold
def client_follows_an_assumption_and_its_withdrawal():
    """Its server crosses a gap in a Synapse's room on that one's word. The operator withdraws that, and then assumes it again.
    In the control nothing is withdrawn."""
    with set_up():
        home, server = Home(), homeserver("A", flags=QUICK)
        start_together(home, server)
        (client := ModelClient(server, "mia")).join(room := home.create(), home)
    client.require_like(client, room, "its join")
    with set_up():
        make_gap(home, room, [server], lambda: home.send(room, "m.room.topic", {"topic": "within the gap"}, ""))
        home.send(room, "m.room.name", {"name": "after the gap"}, "")
        latest = home.tell(room, "after the gap")
        eventually(30, lambda: require(server.state(room, latest).status == 409, "the server does not get the newest event"))
        assumed = cross_by_hand(server, room, home, latest)
    client.require_like(client, room, "an assumption")
    require(latest in client.events, "the client lacks what has followed the gap")
    with set_up():
        for event in () if CONTROL else reversed(assumed):
            withdraw(server, room, event)
    client.require_like(client, room, "a withdrawal")
    with set_up():
        cross_by_hand(server, room, home, latest)
        await_state(server, room, latest := home.tell(room, "at last"))
    client.require_like(client, room, "a second assumption")
    require(latest in client.events, "the client lacks the last message")


run(light=[client_follows_a_gap_a_heal_a_handover_and_a_refill, client_follows_an_assumption_and_its_withdrawal], seconds=240)
