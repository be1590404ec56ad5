"""Retries, refusals that must end, and invites, on residents and members."""
import time

from lib.clients import (
    MEMBER,
    TOKEN,
    Person,
    accept_loss,
    become_member,
    bodies,
    homeserver,
    put_back,
    replicas,
    take_copy,
)
from lib.federation import (
    API,
    Server,
    escape,
    in_room,
    patiently,
    require_alike,
    start_all,
)
from lib.hostile import MATRIX, Hostile, event_id, now_ms
from lib.joins import NotarisedRoom, entry, join_status, standing, start_unready
from lib.members import Links
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


class Scene:
    """Alice's room on A, with two more residents. Mia's server is a member, with A and W as its witnesses."""

    @set_up()
    def __init__(self, **wishes):
        self.links = Links()
        self.host = homeserver("A", links=self.links)
        witness, self.feeder = (homeserver(label, [self.host], links=self.links) for label in "WF")
        self.member = homeserver("M", [self.host], [self.host, witness], links=self.links)
        start_all([self.host, witness, self.feeder, self.member])
        self.alice, self.mia = Person(self.host, "alice"), Person(self.member, "mia")
        self.room, self.member.user = self.alice.create(**wishes), self.mia.id
        for server in witness, self.feeder:
            server.settle_in(self.room, [self.host])
        time.sleep(3)  # for them to meet each other
        become_member(self.member, self.room, self.feeder)


def require_first_sync(person, room):
    reply = patiently(20, lambda: person.ask("GET", "sync"))
    require(reply.status == 200, f"for 20 s the first sync of a user who was never in that room gets {reply}")
    require(room in reply.json["rooms"]["join"], "the first sync lacks a healthy room")


def await_residence(server, room):
    require(within(90, lambda: join_status(server, room).get("stage") == "resident"), f"{server} does not become a resident")


@must_hold
def chat_with_another_user_is_another_room():
    """CreateRoom for a chat with Bob gets 429. The room shows all the same, so Alice invites Bob and talks. She then creates a
    chat with Carol, who must not read that talk. In the control the first request succeeds."""
    with set_up():
        server, *others = replicas(3)
        alice, bob, carol = (Person(server, name) for name in ("alice", "bob", "carol"))
        alice.leave(alice.create())
        chat_with = lambda other: {"preset": "private_chat", "is_direct": True, "invite": [other.id]}
        down = others * (not CONTROL)
        for other in down:
            other.kill()
        reply = alice.ask("POST", "createRoom", chat_with(bob))
        require(reply.status == (200 if CONTROL else 429), f"the first createRoom gets {reply}")
        start_all(down)
        [first] = alice.ok("GET", "joined_rooms")["joined_rooms"]
        alice.do(first, "invite", bob)
        bob.join(first)
        bob.say(first, "for Alice alone")
    second = alice.create(**chat_with(carol))
    carol.join(second)
    require(second != first, f"the new chat is the one with Bob, and Carol reads {bodies(carol.scroll(second))}")


@must_hold
def restored_membership_stops_no_other_user():
    """A server comes back from an old disk, and its operator accepts the loss. The witnesses of one room are out of reach.
    A user who was never in that room must be able to sync. In the control they are in reach."""
    scene = Scene()
    with set_up():
        bob = Person(scene.member, "bob")
        own = bob.create()
        take_copy(scene.member)
        scene.member.start()
        bob.say(own)
        time.sleep(3)
        if not CONTROL:
            scene.links.cut_off(scene.member)
        put_back(scene.member)
        accept_loss(start_unready(scene.member))
        require(patiently(20, bob.try_to_log_in).status == 200, "Bob cannot log in")
        bob.say(own)
    require_first_sync(bob, own)


@must_hold
def one_room_s_loss_stops_no_other_user():
    """One room's file is lost while its other server is down. A user who was never in that room must be able to sync.
    In the control the other server is up."""
    with set_up():
        host, server = homeserver("A"), homeserver("B")
        start_all([host, server])
        alice, bob, carol = Person(host, "alice"), Person(server, "bob"), Person(server, "carol")
        bob.join(room := alice.create(), host)
        alice.await_event(room, bob.say(room))
        time.sleep(3)
        files = [it for it in (server.data / "rooms").rglob("*") if it.is_file()]
        own = carol.create()
        server.kill()
        if not CONTROL:
            host.kill()
        for file in files:
            file.unlink(missing_ok=True)
        start_unready(server)
        carol.say(own)
    require_first_sync(carol, own)


@must_hold
def invite_gets_no_join_signed_for_a_banned_user():
    """A server holds the ban of its own user. Another server in the room invites that user, and offers a template from before
    the ban. The join must get 403, and nothing may be signed. In the control there is no invite."""
    with set_up():
        server, other, signed = homeserver("A").start(), Hostile(), []
        alice, bob, other.agent = Person(server, "alice"), Person(server, "bob"), "Synapse/1"
        room = alice.create()
        last, auth = other.become_member(server, room)
        template = {"room_id": room, "type": MEMBER, "state_key": bob.id, "sender": bob.id, "content": {"membership": "join"}, "depth": 20,
                    "prev_events": [last], "auth_events": [auth[0], entry(server, room, "m.room.join_rules").json["entry"]]}

        def answer(path, body):
            if "/make_join/" in path:
                return {"room_version": "12", "event": template | {"origin_server_ts": now_ms()}}
            if "/send_join/" in path:
                signed.append(body)
                return {"state": [], "auth_chain": [], "origin": other.name}

        other.answer = answer
        alice.do(room, "ban", bob)
    if not CONTROL:
        invite = other.event(room, MEMBER, {"membership": "invite"}, [last], auth, state_key=bob.id)
        create = {"type": "m.room.create", "state_key": "", "sender": alice.id, "content": {}}
        other.request(server, "PUT", f"{MATRIX}/v2/invite/{escape(room)}/{escape(event_id(invite))}",
                      {"room_version": "12", "event": invite, "invite_room_state": [create]})
    reply = bob.ask("POST", f"join/{escape(room)}", {})
    require(not signed and reply.status == 403, f"the server has signed and sent {len(signed)} join of its banned user, who gets {reply}")


@must_hold
def kicked_user_of_a_member_can_scroll_back():
    """The kick of a member's only user crosses a message, which the member gets first. That user must be able to read up to
    the kick. In the control nobody talks beside the kick."""
    scene = Scene()
    room, alice, mia = scene.room, scene.alice, scene.mia
    with set_up():
        moderator = homeserver("K", [scene.host], links=scene.links).start()
        moderator.settle_in(room, [scene.host])
        mia.await_event(room, alice.set_level(room, moderator.user, 50))
        require_alike([moderator], room, mia.say(room, "mine"))
        scene.links.cut_off(moderator)
        moderator.set_membership(room, mia.id, "leave")
        if not CONTROL:
            mia.await_event(room, alice.say(room, "beside the kick"))
        scene.links.heal()
        require(within(60, lambda: standing(scene.member, room)["removed"]), "the member does not learn of the kick")
    reply = patiently(20, lambda: mia.ask_in(room, "GET", "messages", dir="b", limit=50))
    require(reply.status == 200, f"with all servers up, /messages gets for 20 s {reply}")
    require("mine" in bodies(mia.scroll(room)), "the pages lack the user's own message")


@must_hold
def banned_user_of_a_stand_in_can_dismiss_the_room():
    """A server asked to be a member, and became a resident because its witness is silent. Its user is banned, and then leaves,
    as clients do to dismiss a room. In the control the server is a resident by choice."""
    with set_up():
        host = homeserver("A")
        server = homeserver("M", [host], [Server("Silent")])
        start_all([host, server])
        alice, mia = Person(host, "alice"), Person(server, "mia")
        room, server.user = alice.create(), mia.id
        server.join(room, [host], "resident" if CONTROL else "verified", 60)
        await_residence(server, room)
        mia.say(room)
        alice.do(room, "ban", mia)
        require(within(40, lambda: mia.membership(room, mia) == "ban"), "the ban does not arrive")
    reply = patiently(10, lambda: mia.ask_in(room, "POST", "leave", {}))
    require(reply.status == 200, f"with all servers up, the leave gets for 10 s {reply}")


@must_hold
def last_server_in_a_room_can_talk_and_leave():
    """A member's notaries leave, so that it becomes a resident by itself. Then the last other server leaves too.
    Its user must still be able to talk and to leave. In the control that server stays."""
    room = NotarisedRoom()
    with set_up():
        server = homeserver("M", [room.admin], links=room.links, flags=["--set=witnesses.notaries_from_entries=3"]).start()
        mia, [other] = Person(server, "mia"), room.others
        server.user = mia.id
        room.let_in(server)
        for notary in room.witnesses[::-1]:
            require_alike([other], room.id, notary.set_membership(room.id, notary.user, "leave"))
        await_residence(server, room.id)
        if not CONTROL:
            require_alike([server], room.id, other.set_membership(room.id, other.user, "leave"))
    said = patiently(10, lambda: mia.ask_in(room.id, "PUT", "send/m.room.message/one", {"msgtype": "m.text", "body": "hello"}))
    left = patiently(10, lambda: mia.ask_in(room.id, "POST", "leave", {}))
    require(said.status == left.status == 200, f"a message gets {said.status} for 10 s, and the leave {left}")


@must_hold
def vanished_server_stops_no_repeated_join():
    """A server joins Alice's room and vanishes. Alice, whom nobody can remove, joins again as bots do at each start.
    In the control that server stays up."""
    with set_up():
        host, other = homeserver("A"), homeserver("B")
        start_all([host, other])
        alice, bob = Person(host, "alice"), Person(other, "bob")
        bob.join(room := alice.create(), host)
        time.sleep(3)  # for them to compare the room
        alice.await_event(room, bob.say(room))
    if not CONTROL:
        other.kill()
    reply = patiently(45, lambda: alice.ask("POST", f"join/{escape(room)}", {}))
    require(reply.status == 200, f"for 45 s the join of the room's creator gets {reply}")


@must_hold
def registration_takes_its_own_name_and_password():
    """A registration gets 429. Its user tries another name and password in the same session. If that gets 200, they must work.
    In the control there is no first try."""
    with set_up():
        server, *others = replicas(3)
        Person(server, "somebody")
        person, session = Person(server, "second", register=False), {"session": "a-session"}
        register = lambda name, password: person.ask("POST", "register", {
            "auth": session | {"type": "m.login.dummy"}, "username": name, "password": password})
        person.ask("POST", "register", {"auth": session | {"type": "m.login.registration_token", "token": TOKEN}})
        if not CONTROL:
            for other in others:
                other.kill()
            require(register("first", "another secret").status == 429, "the first try is not refused")
            start_all(others)
    reply = patiently(20, lambda: register("second", "secret"))
    if reply.status == 200 or CONTROL:
        login = patiently(20, person.try_to_log_in)
        require(login.status == 200, f"registering `second` gets 200 for {reply.json.get('user_id')}, and its login {login}")


@must_hold
def invite_keeps_its_room_s_name_after_a_member_has_left():
    """A user of a member is invited, and the member's only joined user leaves. GET /invites must still name the room.
    In the control that user stays."""
    scene = Scene(name="Harbor")
    with set_up():
        scene.alice.do(scene.room, "invite", Person(scene.member, "carol"))
        time.sleep(8)  # for the invite to be looked at
        if not CONTROL:
            scene.mia.leave(scene.room)
            require(within(60, lambda: standing(scene.member, scene.room)["removed"]), "the membership does not end")
    [invite] = scene.member.ok("the invites", f"{API}/invites").json["invites"]
    types = [it["type"] for it in invite["room_state"]]
    require("m.room.name" in types, f"the invite's room_state has only {types}")


@must_hold
def owed_name_undoes_no_later_nickname():
    """Mia sets her display name while one room is out of reach. When that is back, she takes a nickname there. The older
    name must not replace it. In the control the room stays in reach."""
    scene = Scene()
    room, mia = scene.room, scene.mia
    with set_up():
        mia.say(room)
        mia.sync()
        if not CONTROL:
            scene.links.cut_off(scene.member)
            require(within(30, lambda: standing(scene.member, room)["stale"]), "the member does not go stale")
        mia.ok("PUT", f"profile/{escape(mia.id)}/displayname", {"displayname": "Real Name"})
        time.sleep(25 * (not CONTROL))  # for the pauses between its tries to grow
        scene.links.heal()
        scene.alice.await_event(room, mia.put(room, MEMBER, {"membership": "join", "displayname": "nickname"}, mia.id))

    def check():
        name = scene.alice.ok_in(room, "GET", f"state/{MEMBER}/{escape(mia.id)}").get("displayname")
        require(name == "nickname", f"the acknowledged nickname is replaced by the older {name!r}")
    throughout(35, check)


def require_recovery_across_restart(is_confirmed_first):
    scene = Scene()
    room, member = scene.room, scene.member
    timeline = lambda: patiently(30, lambda: member.call(in_room(room, "timeline?limit=1")))
    with set_up():
        take_copy(member)
        member.start().create()
        time.sleep(3)
        if not is_confirmed_first:
            scene.links.cut_off(member)
        put_back(member)
        start_unready(member)
        require(not is_confirmed_first or timeline().status == 200, "the witnesses do not confirm the membership")
        accept_loss(member)
        if not CONTROL:
            member.process.terminate()
            member.process.wait()
            member.start()
        scene.links.heal()
    reply = timeline()
    require(reply.status == 200, f"with all servers up and ready, the timeline gets for 30 s {reply}")


@must_hold
def confirmed_membership_stays_so_after_a_restart():
    """A member comes back from an old disk, and its witnesses confirm it. The operator accepts the loss, and restarts it
    cleanly. It must answer. In the control there is no restart."""
    require_recovery_across_restart(is_confirmed_first=True)


@must_hold
def membership_is_confirmed_after_an_accepted_loss_and_a_restart():
    """The same, but the witnesses are in reach only after the restart."""
    require_recovery_across_restart(is_confirmed_first=False)


@must_hold
def ban_comes_once_after_a_lost_disk():
    """A user's sync has given the ban that ended its invite. After a replica's lost disk, that event may come again only with
    `limited`. In the control the replica only restarts."""
    with set_up():
        server, *_ = replicas(3)
        alice, bob = Person(server, "alice"), Person(server, "bob")
        room = alice.create(invite=[bob.id])
        bob.sync()
        alice.do(room, "ban", bob)
        require(room in bob.sync()["leave"], "the ban does not come")
        server.kill() if CONTROL else server.wipe()
        server.start()
    timeline = bob.sync()["leave"].get(room, {}).get("timeline", {})
    require(timeline.get("limited") or not timeline.get("events"), "the ban comes a second time, without `limited`")


@must_hold
def one_liar_ends_no_local_invite():
    """Alice invites Bob, of the same server, and leaves. A server without any power says that the invite has ended.
    Bob must still be shown it. In the control that server tells the truth."""
    with set_up():
        server, liar, asked = homeserver("A").start(), Hostile(), []
        alice, bob = Person(server, "alice"), Person(server, "bob")
        liar.become_member(server, room := alice.create())
        liar.answer = lambda path, _: asked.append(path) or [not CONTROL] if "ended_invites" in path else None
        alice.do(room, "invite", bob)
        alice.leave(room)
        require(room in bob.sync()["invite"], "the invite does not come")
    within(40, lambda: asked)
    throughout(2, lambda: require(room in bob.ok("GET", "sync")["rooms"]["invite"], "the invite, which stands, is gone from /sync"))


@must_hold
def lost_name_s_new_account_writes_nothing_into_its_rooms():
    """Bob's account goes with a disk, and somebody else registers the name. That account must not write into Bob's private
    room, as it can by a join with a display name. In the control it takes another name."""
    with set_up():
        host, server = homeserver("A"), homeserver("B")
        start_all([host, server])
        alice = Person(host, "alice")
        take_copy(server)
        bob = Person(server.start(), "bob")
        bob.join(room := alice.create(preset="private_chat", invite=[bob.id]), host)
        time.sleep(3)
        put_back(server)
        accept_loss(start_unready(server))
        server.kill()
        server.flags[server.flags.index(f"--set=client.registration_token={TOKEN}")] = "--set=client.registration_token=new"
        other, session = Person(server.start(), "other" if CONTROL else "bob", register=False), {"session": "a-session"}
        other.ask("POST", "register", {"auth": session | {"type": "m.login.registration_token", "token": "new"}})
        wishes = {"auth": session | {"type": "m.login.dummy"}, "username": other.name, "password": "mine"}
        other.token = other.ok("POST", "register", wishes)["access_token"]
        other.ok("PUT", f"profile/{escape(other.id)}/displayname", {"displayname": "Write to my new account"})
    reply = other.ask("POST", f"join/{escape(room)}", {}, server_name=host.name)

    def check():
        name = alice.ok_in(room, "GET", f"state/{MEMBER}/{escape(bob.id)}").get("displayname")
        require(name != "Write to my new account", f"the join gets {reply.status}, and Bob's name in his private room is now {name!r}")
    throughout(5, check)


run(light=[chat_with_another_user_is_another_room, restored_membership_stops_no_other_user, one_room_s_loss_stops_no_other_user,
           invite_gets_no_join_signed_for_a_banned_user, kicked_user_of_a_member_can_scroll_back,
           banned_user_of_a_stand_in_can_dismiss_the_room, last_server_in_a_room_can_talk_and_leave,
           vanished_server_stops_no_repeated_join, registration_takes_its_own_name_and_password,
           invite_keeps_its_room_s_name_after_a_member_has_left, owed_name_undoes_no_later_nickname,
           confirmed_membership_stays_so_after_a_restart, membership_is_confirmed_after_an_accepted_loss_and_a_restart,
           ban_comes_once_after_a_lost_disk, one_liar_ends_no_local_invite, lost_name_s_new_account_writes_nothing_into_its_rooms], seconds=300)
