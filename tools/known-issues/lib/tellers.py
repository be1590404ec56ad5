"""A hand-written server that a real Synapse can talk to."""
from urllib.parse import unquote

from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import within


class Teller(Hostile):
    """It speaks only Matrix, takes all transactions, and gives the first of `answers` whose name is a part of the path."""

    def __init__(self):
        super().__init__()
        self.agent, self.answers = "Synapse/1", {}

    def _answer(self, path):
        fitting = [(200, {}, canonical(it)) for part, it in self.answers.items() if part in unquote(path)]
        status, _, body = fitting[0] if fitting else super()._answer(path)
        status, body = (200, b'{"pdus":{}}') if "/v1/send/" in path else (status, body)
        return status, {"Content-Type": "application/json"}, body

    def mislead(self, home, room, parent, auth, state, depth):
        """Has Synapse build on a gap, with this state after it. If Synapse has, it returns the events that would fill the gap."""
        line = []
        for step in range(4):
            line.append(self.event(room, "m.room.message", {}, [event_id(it) for it in line[-1:]] or [parent], auth, depth=depth + step))
        self.answers = {"/get_missing_events/": {"events": line[2:3]}, "/v1/event/": {"pdus": line[1:2]},
                        "/state_ids/": {"pdu_ids": state, "auth_chain_ids": []}, "/state/": {"pdus": line[1:2], "auth_chain": []}}
        has_built = self.push(home, line[3:]) and within(5, lambda: home.has(event_id(line[3])))
        self.answers = {}
        return line if has_built else []
