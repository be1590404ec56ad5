"""Bans that a hostile source would have our administrator send again, before the merge that delivers a message."""
import json
from urllib.parse import unquote

from lib.federation import API
from lib.gaps import await_state, entries, following, room_with_moderator
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


class Source(Hostile):
    """A's source, and a moderator in its room. It shows all that it is sent, but for messages."""

    @set_up()
    def __init__(self):
        super().__init__()
        self.sent, self.held, self.state, self.tip, self.answer = [], {}, {}, None, self._serve
        self.stock_reply = 404, {}, b'{"errcode":"M_NOT_FOUND"}'
        self.server = following("A", self).start()
        self.room, self.auth = room_with_moderator(self.server, self)
        self.victim = f"@victim:{self.server.name}"
        join = self.server.set_membership(self.room, self.victim, "join")
        self.ban = self.event(self.room, MEMBER, {"membership": "ban"}, [join], [*self.auth, join], state_key=self.victim, depth=20)

    def _serve(self, path, request):
        if "/send/" in path:
            events = json.loads(request)["pdus"]
            self.sent += events
            self.held |= {event_id(it): it for it in events if it["type"] != "m.room.message"}
            return {"pdus": {event_id(it): {} for it in events}}
        if "/make_leave/" in path:
            return self.tip and {"room_version": "12", "event": {"prev_events": [self.tip]}}
        if "/state_ids/" in path:
            return self.state and {"pdu_ids": [*self.state.values()], "auth_chain_ids": []}
        shown = "/v1/event/" in path and self.held.get(unquote(path).rsplit("/", 1)[1])
        return shown and {"pdus": [shown]}

    def await_delivery(self):
        undelivered = lambda: (self.server.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("undelivered")
        last = self.server.send(self.room, "m.room.topic", {}, state_key="")
        require(within(60, lambda: last in self.held and undelivered() == []), "A still owes events")

    def require_no_renewal(self, message):
        """It claims the ban for the state beyond a gap, but not in the control. A then repeats the `message` twice."""
        with set_up():
            self.held[event_id(self.ban)] = self.ban
            self.state = entries(self.server, self.room) | ({} if CONTROL else {(MEMBER, self.victim): event_id(self.ban)})
            lost = event_id(self.message(self.room, [message], self.auth))
            tip = self.event(self.room, "m.room.message", {}, [lost], [self.state[LEVELS, ""], self.auth[1]], depth=100)
            self.held[event_id(tip)], self.tip = tip, event_id(tip)
            self.push(self.server, [tip])
            await_state(self.server, self.room, self.tip)
            tries = lambda: sum(event_id(it) == message for it in self.sent)
            enough = max(tries(), 3) + 2
            require(within(150, lambda: tries() >= enough), "the message is not repeated")
        require(all(it["content"].get("membership") != "ban" for it in self.sent), "A's administrator has signed the source's ban")


@must_hold
def source_has_no_lifted_ban_renewed():
    """The moderator bans a user, who is let in again. The source later puts that ban into a state."""
    source = Source()
    server, room = source.server, source.room
    with set_up():
        source.push(server, [source.ban]), await_state(server, room, event_id(source.ban))
        server.send(room, MEMBER, {"membership": "leave"}, state_key=source.victim)
        server.set_membership(room, source.victim, "join")
        source.await_delivery()
        message = server.say(room)
    source.require_no_renewal(message)


@must_hold
def source_has_no_backdated_ban_renewed():
    """After A's message, the moderator is demoted. It then signs a ban under its old level, and puts that into a state."""
    source = Source()
    with set_up():
        source.await_delivery()
        message = source.server.say(source.room)
        source.server.send(source.room, LEVELS, {"users": {}}, state_key="")
    source.require_no_renewal(message)


run([source_has_no_lifted_ban_renewed, source_has_no_backdated_ban_renewed], seconds=240)
