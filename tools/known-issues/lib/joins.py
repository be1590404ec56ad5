"""What the scenarios about joins and members share: several users on one server, and a client that follows a timeline."""
import http.client
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from lib.federation import (
    API,
    HONEST,
    Server,
    exchange,
    in_room,
    require_alike,
    start_all,
)
from lib.hostile import Hostile, event_id
from lib.members import Room
from lib.scenarios import Background, require, set_up, within


def user_of(server, name):
    return f"@{name}:{server.name}"


def join_as(server, room, user, via, until="verified", timeout=40):
    """The reply to one request, with the last status."""
    body = {"user": user, "via": [it.name for it in via]} | ({"until": until} if until else {})
    return server.call(in_room(room, "join?stream=false"), body, timeout)


def try_send(server, room, content, kind="m.room.message", sender=None, **fields):
    return server.call(in_room(room, "send"), {"sender": sender or server.user, "type": kind, "content": content} | fields, 30)


def try_membership(server, room, user, membership, sender=None, **fields):
    return server.call(in_room(room, "membership"), {"user_id": user, "membership": membership, "sender": sender or user} | fields, 30)


def forget_join(server, room):
    return exchange(http.client.HTTPConnection(HONEST, server.api_port, timeout=20), "DELETE", in_room(room, "join"), None)


def entry(server, room, kind, key="", **query):
    return server.call(in_room(room, "entry?" + urlencode({"type": kind, "state_key": key, "inline": "false"} | query)))


def join_status(server, room):
    reply = server.call(in_room(room, "join"))
    evidence = "certificate", "statements", "events", "assumes"
    return {key: it for key, it in reply.json.items() if key not in evidence} if reply.status == 200 else {"error": str(reply)}


def files_with(server, words):
    """The files of a data folder in which these words stand."""
    found = []
    for file in server.data.rglob("*"):
        try:
            found += [str(file.relative_to(server.data))] * (file.is_file() and words.encode() in file.read_bytes())
        except OSError:
            pass
    return found


def await_removal(room, member, seconds=30):
    is_over = lambda: (it := room.standing(member)).get("removed") and not it["has_gap"]
    require(within(seconds, is_over), f"{member} does not learn that it is out: {room.standing(member)}")


class Reader:
    """A client that follows a room's timeline by its tokens."""

    def __init__(self, server, room):
        self.server, self.room, self.items, self.was_limited = server, room, [], False
        self.token = server.ok("the timeline", in_room(room, "timeline?limit=1")).json["next"]

    def read(self):
        """Reads all that is new, and returns the IDs of all that it has been shown."""
        while (reply := self.server.call(in_room(self.room, f"timeline?limit=500&from={self.token}"))).status == 200:
            answer = reply.json
            self.items += answer["events"]
            self.was_limited |= answer["limited"]
            has_moved, self.token = answer["next"] != self.token, answer["next"]
            if not has_moved:
                break
        return [it["event_id"] for it in self.items]


class NotarisedRoom(Room):
    """W1 to W3 are the room's notaries, and its members name no witnesses. A setting makes it count as large."""

    @set_up()
    def __init__(self, others="F", **options):
        super().__init__(others, **options)
        names = [it.name for it in self.witnesses]
        self.id = self.admin.ok("a new room", f"{API}/rooms", {"creator": self.admin.user, "notaries": names}).json["room_id"]
        for server in self.residents[1:]:
            server.settle_in(self.id, [self.admin])
        time.sleep(3)
        self.settle()

    def newcomer(self, flags=("--set=witnesses.notaries_from_entries=3",)):
        server = super().newcomer(flags)
        name_witnesses(server, [])
        return server


def name_witnesses(server, witnesses):
    """Changes the settings for the server's next start."""
    server.flags = [it for it in server.flags if not str(it).startswith("--witness=")]
    server.name_as("witness", witnesses)


@set_up()
def fill_timeline(room, member, messages):
    """Another server in the room sends so many messages, and the member follows it all."""
    other = Hostile()
    last, auth = other.become_member(room.admin, room.id)
    room.settle()
    for start in range(0, messages, 2500):
        lines = []
        for number in range(start, start + 2500):
            content = {"msgtype": "m.text", "body": f"message {number}", "fields": {f"f{it}": [it] for it in range(20)}}
            last = event_id(event := other.event(room.id, "m.room.message", content, [last], auth, depth=100 + number))
            lines.append(json.dumps(event).encode() + b"\n")
        for posting in [Background(it.ok, "posted events", f"{API}/events", b"".join(lines)) for it in room.residents]:
            posting.result()
        if start % 25_000 == 22_500:  # a gap of 40,000 would be left unfilled
            require_alike([room.admin, member], room.id, last)
            within(60, lambda: member.state(room.id).json.get("heads") == [last])  # noqa: B023
            room.await_calm(member, 120)


def keep_talking(server, rooms, pause):
    """Says something in each room in turn, for as long as the scenario lasts."""
    def talk():
        for room in itertools.cycle(rooms):
            try_send(server, room, {"body": "more"})
            time.sleep(pause)
    Background(talk)


@set_up()
def many_rooms(count, maker, other):
    def make(_):
        other.settle_in(room := maker.create(), [maker])
        return room
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(make, range(count)))


def standing(member, room):
    return member.ok("the timeline", in_room(room, "timeline?limit=1")).json["member"]


@set_up()
def replace_residents(room, member, old_ones_go=True):
    """Four new residents come, and three of them become the member's witnesses. The old ones leave, and shut down."""
    new = [Server(f"N{number}", [room.admin]) for number in range(4)]
    room.links.attach(*new)
    start_all(new)
    for server in new:
        server.settle_in(room.id, [room.admin])
    time.sleep(4)  # for them to meet each other
    member.kill()
    name_witnesses(member, new[:3])
    room.await_calm(member.start())
    for server in room.residents[::-1] * old_ones_go:
        require_alike(new, room.id, server.set_membership(room.id, server.user, "leave"))
        server.kill()
    room.await_shown(member, new[0].say(room.id))
    room.await_calm(member)
    member.say(room.id)
    return new


@set_up()
def start_unready(server):
    """Starts a server that need not become ready."""
    server.launch()
    require(within(30, lambda: server.call("/health").status == 200), f"{server} does not start")
    return server
