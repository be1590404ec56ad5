"""More events wait behind a gap than a follower's list has places for."""
import json
from urllib.parse import parse_qs, unquote, urlsplit

from lib.federation import API, Server
from lib.gaps import room_with_moderator
from lib.hostile import Hostile, canonical, event_id, now_ms
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

HELD, BACKLOG = 2048, 2200


class Dropper(Hostile):
    """A Matrix server that names its `tip`, notes what it is sent, and keeps that only while it `stores`."""

    def __init__(self):
        super().__init__()
        self.tip, self.stores, self.offered, self.stored, self.answer = None, True, set(), {}, self._reply

    def _reply(self, path, body):
        if "/v1/send/" in path:
            events = {event_id(it): it for it in json.loads(body)["pdus"]}
            self.offered.update(events)
            self.stored.update(events if self.stores else {})
            return {"pdus": {"$other": {}}}
        if "/make_leave/" in path and self.tip:
            return {"room_version": "12", "event": {"prev_events": [event_id(self.tip)]}}
        if "/timestamp_to_event/" in path:
            asked = int(parse_qs(urlsplit(path).query)["ts"][0])
            earlier = [(it["origin_server_ts"], key) for key, it in [*self.stored.items()] if it["origin_server_ts"] <= asked]
            return earlier and dict(zip(["origin_server_ts", "event_id"], max(earlier), strict=True))
        if "/backfill/" in path:
            page, ids = [], parse_qs(urlsplit(path).query)["v"]
            while len(page) < 100 and (event := self.stored.get(ids[0])):
                page, ids = [*page, event], event["prev_events"]
            return {"pdus": page}
        found = "/v1/event/" in path and self.stored.get(unquote(path).rsplit("/", 1)[1])
        return found and {"pdus": [found]}


@must_hold
def other_servers_events_behind_a_gap_stay_owed_however_many_they_are():
    """A follower has built on a gap, and drops 2,200 events that we forward. Our own message must still be offered to it. We restart, and
    the gap is filled. In the control it drops nothing."""
    with set_up():
        server, follower, author = Server("A").start(), Dropper(), Hostile()
        room, auth = room_with_moderator(server, follower)
        join, _ = author.become_member(server, room)
        lost = follower.message(room, [last := server.say(room)], auth)
        follower.tip = follower.message(room, [event_id(lost)], auth)
        require(within(20, lambda: last in follower.stored), "the follower gets nothing")
        follower.stores, said = CONTROL, [last]
        events, began = [], now_ms()
        for number in range(BACKLOG):
            events.append(author.event(room, "m.room.message", {"body": str(number)}, said[-1:], [auth[0], join], depth=20 + number, origin_server_ts=began + number))
            said.append(event_id(events[-1]))
        require(len(server.post(map(canonical, events))) == BACKLOG, "the events are refused")

    def debt():
        return ((server.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("undelivered") or [{}])[0]
    if not CONTROL:
        require(within(200, lambda: follower.offered >= set(said) and debt().get("owed") == HELD), f"{len(follower.offered)} are offered, and the status has {debt()}")
        said.append(server.say(room))
        require(within(120, lambda: said[-1] in follower.offered), "our own message is not offered")
        server.kill(), server.start()
    follower.stores = True
    follower.push(server, [lost, follower.tip])
    require(within(120, lambda: follower.stored.keys() >= set(said)), f"{len(set(said) - follower.stored.keys())} events do not arrive, and the status has {debt()}")


run([other_servers_events_behind_a_gap_stay_owed_however_many_they_are], seconds=480)
