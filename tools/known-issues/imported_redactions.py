"""Redactions that the exporting server had obeyed, after an import."""
import time
from urllib.request import urlopen

from lib.clients import Person
from lib.federation import API, HONEST, in_room, require_alike, start_all
from lib.members import Links
from lib.operating import Operated
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


def export_part(server, room, after=None):
    with urlopen(f"http://{HONEST}:{server.api_port}{in_room(room, 'export')}" + f"?after={after}" * bool(after)) as answer:
        return answer.read(), answer.headers["Roomstate-Next"]


@set_up()
def move(server, events=None):
    folder, done = server.export_all()
    require(done.returncode == 0, f"the export fails: {done.stderr[-200:]}")
    events and next(folder.glob("*.jsonl")).write_bytes(events)
    server.stop()
    done = server.import_all(folder)
    require(done.returncode == 0, f"the import fails: {done.stderr[-200:]}")
    server.start()


def is_shown_to_newcomer(server, name, room):
    (reader := Person(server, name)).join(room)
    return "secret" in str([it["content"] for it in reader.scroll(room)])


class Crossing:
    """A room of three servers, in which B's user redacts an event of its own while the owner, who is cut off, kicks it."""

    @set_up()
    def __init__(self):
        self.links, self.servers = Links(), [Operated("A", clients=True), Operated("B"), Operated("O")]
        self.a, self.b, self.owner = self.servers
        self.links.attach(*self.servers)
        start_all(self.servers)
        self.room = self.owner.create()
        self.a.settle_in(self.room, [self.owner]), self.b.settle_in(self.room, [self.owner])
        time.sleep(3)  # for them to meet each other

    @set_up()
    def redact_and_kick(self, event, do_cross):
        require_alike(self.servers, self.room, event)
        do_cross and self.links.cut_off(self.owner)
        redaction = self.b.send(self.room, "m.room.redaction", {"redacts": event})
        require_alike([self.a] if do_cross else self.servers, self.room, redaction)
        time.sleep(1)  # for A to judge it
        kick = self.owner.set_membership(self.room, self.b.user, "leave")
        self.links.heal()
        require_alike([self.a, self.owner], self.room, kick, 60)


@must_hold
def continued_export_keeps_erased_what_crossed_a_kick():
    """A exports a room with a message. Its sender redacts that, and A obeys, while the sender is being kicked. The export is continued with
    `after`, and both parts are imported. The words must stay erased. In the control a whole export is imported."""
    it = Crossing()
    with set_up():
        require_alike(it.servers, it.room, event := it.b.say(it.room, "secret"))
        first, token = export_part(it.a, it.room)
        it.redact_and_kick(event, do_cross=True)
        require(b"secret" not in it.a.event(it.room, event).body, "the redaction is not obeyed")
        second = it.a.call(in_room(it.room, f"export?after={token}"))
    move(it.a, None if CONTROL or second.status == 400 else first + second.body)
    throughout(5, lambda: require(b"secret" not in it.a.event(it.room, event).body, "the redacted words are served again"))


@must_hold
def move_keeps_an_invite_redacted_that_crossed_a_kick():
    """An invite with a reason is redacted, and A obeys, while its sender is being kicked. After the guide's move, A's clients must not
    get that reason. In the control the kick follows the redaction."""
    it = Crossing()
    with set_up():
        it.owner.send(it.room, "m.room.power_levels", {"invite": 0}, state_key="")
        require_alike(it.servers, it.room, it.owner.say(it.room))
        invite = it.b.set_membership(it.room, f"@guest:{it.b.name}", "invite", reason="secret")
        require_alike(it.servers, it.room, invite)
        require(is_shown_to_newcomer(it.a, "first", it.room), "the reason is never shown")
        require_alike(it.servers, it.room, it.a.say(it.room))
        it.redact_and_kick(invite, do_cross=not CONTROL)
        require(not is_shown_to_newcomer(it.a, "second", it.room), "the redaction is not obeyed")
    move(it.a)
    require(not is_shown_to_newcomer(it.a, "third", it.room), "clients get the redacted reason again")


@must_hold
def move_keeps_an_invite_redacted_whose_redaction_is_redacted():
    """In a room of version 10, an invite with a reason is redacted, and so is that redaction. After the guide's move, clients must not get
    the reason. In the control the redaction is not redacted."""
    with set_up():
        ada = Person(server := Operated("A", clients=True).start(), "ada")
        room = ada.create(room_version="10")
        redaction = ada.redact(room, ada.put(room, "m.room.member", {"membership": "invite", "reason": "secret"}, Person(server, "bob").id))
        CONTROL or ada.redact(room, redaction)
        require(not is_shown_to_newcomer(server, "first", room), "the redaction is not obeyed")
    move(server)
    require(not is_shown_to_newcomer(server, "second", room), "clients get the redacted reason again")


@must_hold
def posted_export_keeps_erased_what_crossed_a_kick():
    """As the first, but a whole export is given to `POST /import` on A, which has lost its disk and has accepted that. The owner has ignored the
    redaction, and still has the words. In the control the kick follows the redaction."""
    it = Crossing()
    with set_up():
        it.redact_and_kick(event := it.b.say(it.room, "secret"), do_cross=not CONTROL)
        require(b"secret" not in (export := it.a.export(it.room)), "the redaction is not obeyed")
        keys = it.a.ok("the keys", in_room(it.room, "keys")).body
        it.a.wipe(), it.a.launch_until_alive(), it.a.do("accept-loss"), it.a.require_ready()
        it.a.ok("the import", f"{API}/import", export)
        it.a.call(in_room(it.room, "keys"), keys)
        require(within(30, lambda: it.a.event(it.room, event).status == 200), "the room does not come back")
    throughout(30, lambda: require(b"secret" not in it.a.event(it.room, event).body, "the redacted words are served again"))


@must_hold
def posted_export_keeps_the_target_of_a_redacted_redaction_erased():
    """In a room of version 10 a message is redacted, and so is its redaction. The export is posted to another server's `/import`,
    and later a whole copy of the message. The words must stay erased. In the control the redaction is not redacted."""
    with set_up():
        server = Operated("A").start()
        room = server.ok("a new room", f"{API}/rooms", {"creator": server.user, "room_version": "10"}).json["room_id"]
        whole = server.event(room, event := server.say(room, "secret")).body
        last = server.send(room, "m.room.redaction", {"redacts": event})
        last = last if CONTROL else server.send(room, "m.room.redaction", {"redacts": last})
        other = Operated("B", keys=server.export_all()[0] / "keys.json").start()
        other.ok("the import", f"{API}/import", server.export(room))
        require(within(30, lambda: other.state(room, last).status == 200), "the room does not resolve")
        require(other.post([whole]), "the whole copy is not acknowledged")
    throughout(3, lambda: require(b"secret" not in other.event(room, event).body, "the redacted words are served again"))


run([
    continued_export_keeps_erased_what_crossed_a_kick,
    move_keeps_an_invite_redacted_that_crossed_a_kick,
    move_keeps_an_invite_redacted_whose_redaction_is_redacted,
    posted_export_keeps_erased_what_crossed_a_kick,
    posted_export_keeps_the_target_of_a_redacted_redaction_erased,
], seconds=240)
