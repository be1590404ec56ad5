"""What members without power can do with large merges, with default settings."""
import random
import shutil
import time
from urllib.parse import parse_qs, unquote, urlsplit

from lib.federation import GANG, Server, in_room, require_alike, start_all
from lib.hand_made import HandMade
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, Background, eventually, require, run, set_up, within


@set_up()
def room_of_joins(labels, users, rounds=1):
    """Returns the residents, the room's ID, and the IDs of the joins. Each user joins once in each round."""
    residents, made = [Server(label) for label in labels], HandMade()
    users = [f"@u{number}:{made.CREATOR}" for number in range(users)] * rounds
    joins = [made.add("m.room.member", {"membership": "join"}, [made.levels, made.rules], sender=user, state_key=user) for user in users]
    files = made.write()
    for server in residents:
        shutil.copytree(files.imported, server.data)
    start_all(residents)
    residents[0].set_membership(files.id, residents[0].user, "join")
    for server in residents[1:]:
        server.set_membership(files.id, server.user, "join", via=[residents[0].name])
    require_alike(residents, files.id, patience=60)
    return residents, files.id, joins


class Supplier(Hostile):
    """A member that hands out its stock by Matrix's API, newest first."""

    def __init__(self, host, server, room):
        self.stock, self.room = {}, room
        super().__init__(host)
        self.join, self.auth = self.become_member(server, room)

    def merges(self, last, count, far_parents):
        """A chain in which every other message also has far parents."""
        for number in range(2 * count):
            yield (event := self.message(self.room, [last, *([] if number % 2 else far_parents())], self.auth))
            last = event_id(event)

    def _answer(self, path):
        url, found = urlsplit(path), {}
        if "/v1/event/" in path:
            wanted, limit = [unquote(url.path.rsplit("/", 1)[1])], 1
        elif "/backfill/" in path:
            wanted, limit = parse_qs(url.query)["v"], 100
        else:
            return super()._answer(path)
        while wanted and len(found) < limit:
            if (id := wanted.pop()) in self.stock and id not in found:
                found[id] = self.stock[id]
                wanted += found[id]["prev_events"]
        return 200, {}, canonical({"origin": self.name, "origin_server_ts": 0, "pdus": list(found.values())})


def present(server, room):
    return server.ok("the current state", in_room(room, "state?inline=false")).json


def residents_converge_after_merges_from_many_addresses():
    """For 90 seconds, members at eight addresses have each of two residents fetch other large merges. A minute later both must
    have the same forward extremities. In the control the messages merge nothing."""
    residents, room, joins = room_of_joins("AB", 25_000, rounds=3)
    gang = [Supplier(host, residents[0], room) for host in GANG]
    with set_up():
        require_alike(residents, room, head := residents[0].say(room), 60)
    end = time.monotonic() + 90

    def supply(signer, supplier, server):
        last = head
        while time.monotonic() < end:
            events = list(signer.merges(last, 24, lambda: [] if CONTROL else random.sample(joins, 19)))
            supplier.stock |= {event_id(event): event for event in events}
            supplier.push(server, events[-1:])
            last = event_id(events[-1])
            within(end - time.monotonic(), lambda: time.sleep(1) or server.state(room, event_id(events[7])).status == 200)

    for signer, supplier in zip(gang, gang[1:] + gang):
        for server in residents:
            Background(supply, signer, supplier, server)
    time.sleep(end - time.monotonic())
    for supplier in gang:
        supplier.stock = {}

    def check():
        time.sleep(1)
        ours, theirs = (present(server, room) for server in residents)
        require(ours["heads"] == theirs["heads"], f"the heads differ, and {ours['waiting']} and {theirs['waiting']} events wait")
    eventually(60, check)


run([residents_converge_after_merges_from_many_addresses], seconds=235)
