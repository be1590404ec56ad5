"""What Matrix clients are left with when a fault hits a join, an invite or a stream."""
import shutil
import time

from lib import clients
from lib.clients import Person, await_fed, become_member, bodies, homeserver
from lib.federation import BUSY, escape, start_all
from lib.hostile import Hostile, event_id, redacted
from lib.members import Front, Links, Room
from lib.operating import Operated
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)

NOT_NOW = 503, b'{"errcode":"M_UNKNOWN","error":"not now","retry_after_ms":500}'


@set_up()
def restore(server, backup):
    server.restore(backup)
    server.do("accept-loss")
    server.require_ready()


@set_up()
def log_in(person):
    require(within(20, lambda: person.try_to_log_in().status == 200), f"{person} cannot log in")


class Invitation:
    """Ada on A has invited Bob on B to a private room. What B asks of A passes a front."""

    @set_up()
    def __init__(self):
        self.a, self.b, self.links = Operated("A", clients=True), Operated("B", clients=True), Links()
        self.links.attach(self.a, self.b)
        self.meddle = lambda *_: None
        # A history must end in good order, which a front's stream does not.
        Front(self.links, self.b, self.a).meddle = lambda endpoint, body, forward: self.meddle(endpoint, body, forward) or forward()
        start_all([self.a, self.b])
        self.ada, self.bob = Person(self.a, "ada"), Person(self.b, "bob")
        self.room = self.ada.create(preset="private_chat", room_version="12")
        self.backups = {it: it.backup() for it in (self.a, self.b)}
        self.ada.do(self.room, "invite", self.bob)
        self.await_place("invite", 20)

    def await_place(self, place, seconds):
        def check():
            self.bob.sync()
            require(self.bob.places.get(self.room) == place, f"the client has the room under {self.bob.places.get(self.room)}, not {place}")
        eventually(seconds, check)


@must_hold
def client_s_join_is_finished_after_a_crash():
    """A server is killed once the contact has taken its user's join, and before the answer. The invite is used up, so the user
    cannot ask again. In the control the answer comes first."""
    it = Invitation()
    with set_up():
        it.meddle = lambda _, body, forward: (forward(), NOT_NOW)[1] if b"m.room.member" in body and not CONTROL else None
        joining = Background(lambda: it.bob.ask("POST", f"join/{escape(it.room)}", {}))
        require(within(20, lambda: it.ada.membership(it.room, it.bob) == "join"), "the contact does not take the join")
        if CONTROL:
            joining.result()
        it.b.kill()
        it.meddle = lambda *_: None
        it.b.start()
    it.await_place("join", 30)
    it.ada.await_event(it.room, it.bob.say(it.room))


@must_hold
def join_that_went_with_its_only_holder_s_disk_ends():
    """The only other server takes a join, and is restored from before the invite while the history is on its way. The user must
    not get 503 for good, and a new invite must work. In the control nothing is restored."""
    it = Invitation()
    with set_up():
        it.meddle = lambda endpoint, *_: NOT_NOW if endpoint in ("heads", "log", "packed") else None
        it.bob.ask("POST", f"join/{escape(it.room)}", {})
        require(it.ada.membership(it.room, it.bob) == "join", "the join is not taken")
        if not CONTROL:
            restore(it.a, it.backups[it.a])
            log_in(it.ada)
        it.meddle = lambda *_: None
    eventually(70, lambda: require((reply := it.bob.try_to_say(it.room)).status not in BUSY, f"the user still gets {reply}"))
    if it.ada.membership(it.room, it.bob) != "join":
        it.ada.do(it.room, "invite", it.bob)
    it.bob.join(it.room)
    it.ada.await_event(it.room, it.bob.say(it.room))


@must_hold
def sync_takes_back_an_invite_that_went_with_an_old_disk():
    """An invite comes after the backup, and is taken back while the server is down. In the control the disk is kept."""
    it = Invitation()
    with set_up():
        it.links.cut_off(it.b)
        if not CONTROL:
            restore(it.b, it.backups[it.b])
            log_in(it.bob)
        it.ada.do(it.room, "kick", it.bob)
        it.links.heal()
    it.await_place("leave", 30)


@must_hold
def sync_takes_back_a_room_that_went_with_an_old_disk():
    """A user makes a room after the backup, and no other server has it. In the control it leaves instead."""
    with set_up():
        server = Operated("A", clients=True).start()
        ada = Person(server, "ada")
        kept, backup, lost = ada.create(), server.backup(), ada.create()
        ada.sync()
        ada.leave(lost) if CONTROL else restore(server, backup)
        log_in(ada)
    ada.sync()
    require(ada.places == {kept: "join", lost: "leave"}, f"the client has the old room under {ada.places[kept]}, and the lost one under {ada.places[lost]}")


@must_hold
def first_sync_names_a_room_whose_loss_took_the_join():
    """After a restart the operator joins a client's user to a room. The room's file is then put back while its other server is down.
    In the control nothing is put back."""
    with set_up():
        server, other = Operated("A", clients=True), homeserver("B")
        start_all([server, other])
        ada = Person(server, "ada")
        server.settle_in(room := other.create(), [other])
        server.stop()
        shutil.copytree(server.data / "rooms", FOLDER / "rooms")
        server.start().set_membership(room, ada.id, "join")
        time.sleep(3)
        other.kill()
        server.stop()
        if not CONTROL:
            shutil.rmtree(server.data / "rooms")
            shutil.copytree(FOLDER / "rooms", server.data / "rooms")
        server.launch_until_alive()
    require(room in ada.sync()["join"], "a first sync leaves out the user's room")


@must_hold
def replica_s_user_accepts_an_invite_that_is_ahead_of_its_event():
    """A server holds a private room only because its replica's user is in it. Its own user is invited while the inviter cannot
    reach that replica. In the control it can."""
    with set_up():
        links = Links()
        a, one, two = servers = [homeserver(label, links=links) for label in ("A", "R1", "R2")]
        for server in one, two:
            server.name_as("replica", [one, two])
        start_all(servers)
        ada, bob, cy = Person(a, "ada"), Person(one, "bob"), Person(two, "cy")
        bob.join(room := ada.create(preset="private_chat", invite=[bob.id]), a)
        said = bob.say(room)
        require(within(30, lambda: two.state(room, said).status == two.state(room).status == 200), "the replica does not get the room")
        if not CONTROL:
            links.separate([a], [one])
        ada.do(room, "invite", cy)
    cy.join(room)
    ada.await_event(room, cy.say(room))


@must_hold
def lost_name_that_is_kicked_before_its_first_use_reads_nothing():
    """After a restore, a stranger registers a lost name. The server becomes a member of that user's private room again, and the
    name is kicked before the stranger's first request. In the control nobody kicks."""
    with set_up():
        owner = homeserver("B")
        feeder, server = homeserver("F", [owner]), Operated("A", [owner], [owner], clients=True)
        start_all([owner, feeder, server])
        backup, ada, bob = server.backup(), Person(server, "ada"), Person(owner, "bob")
        room, server.user = bob.create(preset="private_chat", invite=[ada.id, feeder.user]), ada.id
        feeder.settle_in(room, [owner])
        become_member(server, room, feeder)
        ada.await_event(room, bob.say(room, "the secret"))
        restore(server, backup)
        clients.TOKEN = "a-new-token-after-the-loss"
        server.flags.append(f"--set=client.registration_token={clients.TOKEN}")
        server.restart()
        server.require_ready()
        thief, newcomer = Person(server, "ada"), Person(server, "new")
        become_member(server, room, feeder)
        bob.do(room, "invite", newcomer)
        server.set_membership(room, newcomer.id, "join")
        for user in () if CONTROL else (newcomer, ada):
            bob.do(room, "kick", user)
        require(CONTROL or within(20, lambda: server.state(room).status == 403), "the member does not hear of its removal")
    for _ in range(10):
        read = thief.ask_in(room, "GET", "messages", dir="b", limit=50).body + thief.ask("GET", "sync", filter={"room": {"include_leave": True}}).body
        require(b"secret" not in read, "the stranger reads the lost user's room")
        time.sleep(0.3)
    require(b"returned_names" in read, f"the account is not locked: {read[:200]}")
    require("the secret" in bodies(newcomer.scroll(room)), "an account with a new name cannot read the room that it was in")


@must_hold
def pages_fill_what_an_unavailable_sync_has_passed():
    """Thirty messages reach a member, which is then cut off. A client's sync says `unavailable`, and after the heal the next one
    says `limited`. Paging from its `prev_batch` to its `since` must give all that the client lacks. In the control the client
    does not sync during the cut."""
    room = Room()
    with set_up():
        member = homeserver("M", [room.admin], room.witnesses, links=room.links).start()
        become_member(member, room.id, room.others[0])
        (ada := Person(member, "ada")).join(room.id)
        ada.filter = {"room": {"timeline": {"limit": 5}}}
        require(within(20, lambda: room.id in ada.sync()["join"]), "the room does not come")
        said = [f"message {number}" for number in range(30)]
        for text in said:
            room.admin.say(room.id, text)
        room.await_shown(member, room.admin.send(room.id, "m.room.topic", {"topic": "new"}, state_key=""))
        time.sleep(3)
        room.links.cut_off(member)
        time.sleep(1)
        if not CONTROL:
            ada.sync()
            require(said[-1] not in bodies(ada.timelines[room.id]), "the room can be read")
        room.links.heal()
        await_fed(member, room.id)
    paged = []

    def has_last():
        since = ada.since
        timeline = ada.sync(1000)["join"].get(room.id, {}).get("timeline", {})
        if timeline.get("limited"):
            paged.extend(ada.scroll(room.id, timeline["prev_batch"], since))
        return said[-1] in bodies(ada.timelines[room.id])
    with set_up():
        require(within(45, has_last), "the room does not come back")
    lacking = set(said) - set(bodies(ada.timelines[room.id] + paged))
    require(not lacking, f"{len(lacking)} of 30 messages are in no sync, and in no page back to `since`")


@must_hold
def late_content_comes_with_limited():
    """A message comes without its content, a client gets the next one, and then the content comes. In the control it comes first."""
    with set_up():
        server, other = homeserver("A").start(), Hostile()
        last, auth = other.become_member(server, room := (ada := Person(server, "ada")).create())
        first = other.message(room, [last], auth, "first")
        second = other.message(room, [event_id(first)], auth, "second")
        other.push(server, [first if CONTROL else redacted(first) | {"signatures": first["signatures"]}, second])
        ada.await_event(room, event_id(second))
        ada.sync()
        other.push(server, [first])
        ada.await_event(room, event_id(first))
    timeline = ada.sync()["join"].get(room, {}).get("timeline", {})
    got = bodies(ada.timelines[room])
    require(got == ["first", "second"] or got == ["second", "first"] and timeline["limited"], f"the client gets {got} without `limited`")


@must_hold
def newcomer_accepts_an_invite_before_its_inviter_has_saved_it():
    """A server signs an invite, and its answer takes a second. Its user joins as soon as a sync shows that invite.
    In the control the answer is not delayed."""
    with set_up():
        links = Links()
        a, b = homeserver("A", links=links), homeserver("B", links=links)
        Front(links, a, b).meddle = lambda _, body, forward: (forward(), time.sleep(b"invite_room_state" in body and not CONTROL))[0]
        start_all([a, b])
        ada, bob = Person(a, "ada"), Person(b, "bob")
        Background(ada.do, room := ada.create(preset="private_chat"), "invite", bob)
        require(within(20, lambda: room in bob.sync(1000)["invite"]), "the invite does not come")
    bob.join(room)
    ada.await_event(room, bob.say(room))


@must_hold
def user_who_has_declined_is_not_joined_later():
    """A client's join fails although the contact has taken it, and the user then declines the invite. Once the contact is back,
    the user must be out of the room on both servers. In the control the user never tries to join."""
    it, is_down = Invitation(), [CONTROL]

    def fail_after_the_join(_, body, forward):
        if b"m.room.member" in body and not is_down[0]:
            is_down[0] = bool(forward())
        return NOT_NOW if is_down[0] and not CONTROL else None

    with set_up():
        it.meddle = fail_after_the_join
        require(CONTROL or it.bob.ask("POST", f"join/{escape(it.room)}", {}).status != 200, "the join does not fail")
        it.bob.leave(it.room)
        it.meddle = lambda *_: None
    eventually(30, lambda: require(it.ada.membership(it.room, it.bob) == "leave", "the leave got 200, and the user stays in the room"))
    it.await_place("leave", 5)


run(light=[
    user_who_has_declined_is_not_joined_later,
    newcomer_accepts_an_invite_before_its_inviter_has_saved_it,
    pages_fill_what_an_unavailable_sync_has_passed,
    late_content_comes_with_limited,
    client_s_join_is_finished_after_a_crash,
    join_that_went_with_its_only_holder_s_disk_ends,
    sync_takes_back_an_invite_that_went_with_an_old_disk,
    sync_takes_back_a_room_that_went_with_an_old_disk,
    first_sync_names_a_room_whose_loss_took_the_join,
    replica_s_user_accepts_an_invite_that_is_ahead_of_its_event,
    lost_name_that_is_kicked_before_its_first_use_reads_nothing,
])
