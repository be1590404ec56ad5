"""How often a Matrix server is asked whether it has the messages of steady talk."""
import json
import time
from urllib.parse import parse_qs, urlsplit

from lib.federation import API, Server
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

MESSAGES = 80


class Follower(Hostile):
    """Answers as Synapse does, and drops a message that says so, once and without a word."""

    def __init__(self):
        super().__init__()
        self.agent, self.answer = "Synapse/1.167.1", self.reply
        self.timeline, self.dropped, self.questions = {}, set(), 0

    def reply(self, path, body):
        query = {name: values[0] for name, values in parse_qs(urlsplit(path).query).items()}
        self.questions += any(it in path for it in ("/v1/event/", "/timestamp_to_event/", "/backfill/"))
        if "/v1/send/" in path:
            events = {event_id(it): it for it in json.loads(body)["pdus"]}
            for name, event in events.items():
                if event["content"].get("body") == "drop" and name not in self.dropped:
                    self.dropped.add(name)
                else:
                    self.timeline[name] = event
            return {"pdus": {name: {} for name in events}}
        if "/timestamp_to_event/" in path:
            earlier = [(it["origin_server_ts"], name) for name, it in list(self.timeline.items()) if it["origin_server_ts"] <= int(query["ts"])]
            return earlier and dict(zip(("origin_server_ts", "event_id"), max(earlier), strict=True))
        if "/backfill/" in path:
            page, name = [], query["v"]
            while name in self.timeline and len(page) < int(query["limit"]):
                page.append(self.timeline[name])
                name = page[-1]["prev_events"][0]
            return {"origin": self.name, "origin_server_ts": 0, "pdus": page}
        return None


@must_hold
def steady_talk_is_confirmed_with_few_questions():
    """A user sends a message every 0.4 s, each in a transaction of its own. The first few questions are free, and the rest may add a tenth.
    The follower then drops a message amid the talk, and the last one, and must get both again. In the control it drops none."""
    with set_up():
        server, follower = Server("A").start(), Follower()
        follower.become_member(server, room := server.create())

    def talk(texts):
        said = []
        for text in texts:
            said.append(server.say(room, text))
            time.sleep(0.4)
        require(within(90, lambda: all(it in follower.timeline for it in said)), "a message never arrives")
    talk(["hello"] * MESSAGES)
    require((questions := follower.questions) <= 10 + MESSAGES / 10, f"{MESSAGES} messages take {questions} questions")
    talk(["hello", "hello" if CONTROL else "drop"] * 2)
    require(len(follower.dropped) == (0 if CONTROL else 2), f"it has dropped {len(follower.dropped)} messages")
    require(within(90, lambda: not server.ok("the status", f"{API}/status").json["rooms"][0]["detail"]["undelivered"]), "events stay owed")
    return f"{questions} questions"


run([steady_talk_is_confirmed_with_few_questions], seconds=240)
