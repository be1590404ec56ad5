"""A thief staples the old document of a retired key to its first requests."""
import base64
import time

from lib.federation import escape, start_all
from lib.hostile import (
    MATRIX,
    Hostile,
    SigningKey,
    canonical,
    event_id,
    signature,
    unsigned_request,
)
from lib.members import Front, Links
from lib.operating import Operated
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within

# A notary that takes longer than a second is not waited for.
NOTARIES_TIME = 0.9


class Theft:
    """V has retired a stolen key. One notary knows that, and answers 0.3 s later than the other. In the control neither has the old
    document, and nothing is stapled."""

    @set_up()
    def __init__(self):
        self.links, self.aware, self.unaware, victim = Links(), Operated("N"), Operated("U"), Operated("V")
        start_all([self.aware, self.unaware, victim])
        documents = lambda notary: unsigned_request(notary, "GET", f"/_matrix/key/v2/query/{victim.name}").json["server_keys"]
        _, name, seed = victim.key.read_text().split()[:3]
        self.thief = thief = Hostile()
        thief.name, thief.user = victim.name, victim.user
        thief.key_id, thief.key = f"ed25519:{name}", SigningKey(base64.b64decode(seed + "=="))
        self.staple = {} if CONTROL else {"X-Roomstate-Key": canonical(within(30, lambda: documents(self.unaware))[0])}
        victim.stop(), victim.change_key(), victim.start()
        require(within(30, lambda: any(thief.key_id in it["old_verify_keys"] for it in documents(self.aware))), "N does not learn of it")

    @set_up()
    def new_server(self, label):
        server = Operated(label, [self.aware, self.unaware])
        self.links.attach(server)
        Front(self.links, server, self.aware).meddle = lambda *_: time.sleep(0.3)
        return server.start()

    def request(self, server, method, path, body=None):
        thief = self.thief
        covered = {"method": method, "uri": path, "origin": thief.name, "destination": server.name} | ({"content": body} if body else {})
        proof = f'origin="{thief.name}",destination="{server.name}",key="{thief.key_id}",sig="{signature(thief.key, covered)}"'
        headers = {"Authorization": f"X-Matrix {proof}", "Content-Type": "application/json"} | self.staple
        return unsigned_request(server, method, path, body and canonical(body), headers)

    def make_join(self, server, room):
        return self.request(server, "GET", f"{MATRIX}/v1/make_join/{escape(room)}/{escape(self.thief.user)}?ver=12")

    def require_refused(self, attempt):
        """`attempt` gets a new server, and returns when it has begun, and its reply."""
        for label in "ABCDE":
            began, reply = attempt(self.new_server(label))
            if reply.status == 401 or time.monotonic() - began < NOTARIES_TIME:
                return require(reply.status == 401, f"the retired key gets {reply}")
        require(False, "the retired key is never refused")


@must_hold
def retired_key_s_first_join_is_refused():
    """The thief asks for a template of a public room, and sends one join 0.15 s later, when only the unaware notary has answered."""
    def attempt(server):
        with set_up():
            room = server.create()
            template = Hostile().make_join(server, room).json["event"]
        join = theft.thief.event(room, "m.room.member", {"membership": "join"}, template["prev_events"], template["auth_events"],
                                 state_key=theft.thief.user, depth=template["depth"])
        began = time.monotonic()
        Background(lambda: theft.make_join(server, room))
        time.sleep(0.15)
        return began, theft.request(server, "PUT", f"{MATRIX}/v2/send_join/{escape(room)}/{escape(event_id(join))}", join)
    theft = Theft()
    theft.require_refused(attempt)


@must_hold
def retired_key_learns_nothing_of_a_closed_room():
    """The thief's first request is for a template of a room that needs an invite. It must not be told whether V has one."""
    def attempt(server):
        with set_up():
            room = server.create("invite")
        return time.monotonic(), theft.make_join(server, room)
    theft = Theft()
    theft.require_refused(attempt)


run([retired_key_s_first_join_is_refused, retired_key_learns_nothing_of_a_closed_room])
