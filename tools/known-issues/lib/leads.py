"""What the scenarios from the other pages' leads share."""
import json
import os
import shutil
import time
from pathlib import Path

from lib.clients import TOKEN, accept_loss
from lib.federation import (
    HONEST,
    Server,
    in_room,
    ports,
    require_alike,
    start_all,
    tls_files,
)
from lib.gaps import await_state, scrollback
from lib.hostile import Hostile, new_key, policy_signature, public
from lib.members import Links, Room
from lib.replicas import replicas
from lib.scenarios import FOLDER, require, set_up, spawn, within

WORDS = "words-to-be-erased"


@set_up()
def two_residents():
    """Returns the links, the owner of a public room, another resident, and that room."""
    links, owner, other = Links(), Server("A"), Server("B")
    links.attach(owner, other)
    start_all([owner, other])
    other.settle_in(room := owner.create(), [owner])
    require_alike([owner, other], room, owner.say(room))
    time.sleep(2)
    return links, owner, other, room


@set_up()
def three_replicas():
    """Returns the links, the replicas, their room, and a joined guest."""
    links, group = Links(), replicas("ABC")
    links.attach(*group)
    start_all(group)
    room, guest = group[0].create(), f"@guest:{group[0].name}"
    require_alike(group, room, group[0].set_membership(room, guest, "join"))
    time.sleep(2)
    return links, group, room, guest


def shows(server, room, event):
    return event in [it["event_id"] for it in scrollback(server, room)]


def shows_words(server, room):
    return WORDS.encode() in server.ok("the timeline", in_room(room, "timeline?limit=100")).body


def with_clients(server):
    server.client_port = next(ports)
    server.flags += [f"--set=client.listen={HONEST}:{server.client_port}", f"--set=client.registration_token={TOKEN}"]
    return server


class TwoBranches(Room):
    """A member with a threshold of one, whose user is a moderator. It can be fed on either side of a partition."""

    @set_up()
    def __init__(self):
        super().__init__("F G")
        self.member, self.side = self.let_in(self.newcomer(["--threshold=1"])), [self.others[0], self.witnesses[1]]
        self.await_shown(self.member, self.set_levels(users={self.member.user: 50}))

    @set_up()
    def split(self):
        self.settle()
        self.await_calm(self.member)
        self.links.cut_off(self.member, *self.side)
        time.sleep(6)
        self.await_calm(self.member)

    @set_up()
    def change_sides(self):
        self.links.cut_off(*self.side)
        self.await_shown(self.member, self.admin.say(self.id), 60)
        self.await_calm(self.member, 60)

    @set_up()
    def merge(self, event):
        self.links.heal()
        require_alike(self.residents, self.id, event, 60)
        self.settle()


def is_spam(event):
    """Only its words count, since the random bytes of an ID, a hash or a signature can spell anything."""
    content = json.loads(event)["content"]
    return any("spam" in content.get(field, "") for field in ("body", "reason", "displayname"))


@set_up()
def name_policy_server(owner, other, room):
    """It refuses every event with the word "spam", and calls its `before_signing` for the others."""
    server, key = Hostile(), new_key()

    def answer(path, request):
        if path.endswith("/sign") and not is_spam(request):
            server.before_signing(event := {name: it for name, it in json.loads(request).items() if name != "unsigned"})
            return {server.name: policy_signature(key, event)}
        return "/send/" in path and {"pdus": {"$taken": {}}}

    server.agent, server.before_signing = "Synapse/1", lambda _: None
    server.become_member(owner, room)
    server.answer, server.stock_reply = answer, (400, {}, b'{"errcode":"M_FORBIDDEN","error":"refused"}')
    await_state(other, room, owner.send(room, "m.room.policy", {"via": server.name, "public_keys": {"ed25519": public(key)}}, state_key=""))
    return server


@set_up()
def balanced_pair():
    """The guide's "Two servers behind a load balancer". Returns what stands for HAProxy, and a room on each server.
    It needs `haproxy` on the path, and the checkout as the working folder or in $ROOMSTATE_SOURCE."""
    settings = Path(os.environ.get("ROOMSTATE_SOURCE", ".")) / "dist/haproxy.cfg"
    require(shutil.which("haproxy") and settings.exists(), "this needs haproxy, and the checkout in ROOMSTATE_SOURCE")
    front, *pair = Server("F"), Server("A"), Server("B")
    for server in pair:
        server.flags[server.flags.index("--name") + 1], server.user = front.name, front.user
        server.flags[server.flags.index("--signing-key") + 1] = FOLDER / "signing.key"
    pair[0].start()
    pair[1].launch()
    accept_loss(pair[1])
    rooms = [server.create() for server in pair]
    (FOLDER / "rooms.map").write_text("".join(f"{room[1:]} {number}\n" for number, room in enumerate(rooms)))
    (FOLDER / "front.pem").write_bytes(b"".join(file.read_bytes() for file in tls_files()[1:]))
    places = {"FEDERATION": front.name, "API": f"{HONEST}:{front.api_port}", "CERTIFICATE": str(FOLDER / "front.pem"), "ROOMS": str(FOLDER / "rooms.map")}
    for number, server in enumerate(pair):
        places |= {f"FEDERATION_{number}": server.name, f"API_{number}": f"{HONEST}:{server.api_port}"}
    spawn(["haproxy", "-f", settings], env=os.environ | places)
    require(within(20, lambda: all(front.state(room).status == 200 for room in rooms)), "HAProxy does not serve both rooms")
    return front, rooms
