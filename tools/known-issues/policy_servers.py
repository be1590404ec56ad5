"""Policy servers, above all on members, and what clients and Synapse see after damage."""
import json
import time

import lib.clients
from lib.clients import Person, accept_loss, become_member, bodies, homeserver, replicas
from lib.federation import (
    ACCOMPLICE,
    API,
    Server,
    escape,
    in_room,
    patiently,
    start_all,
)
from lib.gaps import Home, await_event, await_state, scrollback, start_together
from lib.hostile import (
    KEPT_BY_REDACTION,
    Hostile,
    event_id,
    new_key,
    policy_signature,
    public,
)
from lib.joins import Reader, try_send
from lib.leads import TwoBranches, is_spam
from lib.members import Front, Links
from lib.scenarios import (
    CONTROL,
    Background,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

POLICY, ACL, RULES = "m.room.policy", "m.room.server_acl", "m.room.join_rules"
REFUSAL, FAILURE = (400, {}, b'{"errcode":"M_FORBIDDEN","error":"spam"}'), (502, {}, b"Bad Gateway")
KEPT_BY_REDACTION.update({"m.room.history_visibility": ["history_visibility"], "m.room.join_rules": ["join_rule", "allow"]})


class PolicyServer(Hostile):
    """An honest one. It signs all but spam, unless it has an `error` to give."""

    def __init__(self):
        super().__init__(ACCOMPLICE)
        self.agent, self.policy_key, self.error, self.stock_reply = "Synapse/1", new_key(), None, REFUSAL
        self.entry, self.answer = {"via": self.name, "public_keys": {"ed25519": public(self.policy_key)}}, self._judge
        self.before_signing = lambda event: None

    def _judge(self, path, request):
        if path.endswith("/sign") and not self.error and not is_spam(request):
            event = {name: it for name, it in json.loads(request).items() if name != "unsigned"}
            self.before_signing(event)
            return {self.name: policy_signature(self.policy_key, event)}
        return "/send/" in path and {"pdus": {"$taken": {}}}

    def fail_with(self, error):
        self.stock_reply, self.error = error or REFUSAL, error


class PolicedRoom:
    """Ada's room on A, which is the witness of the member M. F feeds M, whose client is Mia. One homeserver in the room is too
    old to know policy servers, so its events come unsigned."""

    @set_up()
    def __init__(self, is_policed=True, meddle=None):
        self.links = Links()
        self.owner = homeserver("A", links=self.links)
        self.feeder, self.member = homeserver("F", links=self.links), homeserver("M", witnesses=[self.owner], links=self.links)
        if meddle:
            Front(self.links, self.member, self.feeder).meddle = meddle
        start_all([self.owner, self.feeder, self.member])
        self.ada, self.mia = Person(self.owner, "ada"), Person(self.member, "mia")
        self.id, self.policy, self.old = self.ada.create(), PolicyServer(), Hostile()
        self.feeder.settle_in(self.id, [self.owner])
        self.old.agent, self.old.answer = "Synapse/1", lambda path, _: "/send/" in path and {"pdus": {"$taken": {}}}
        self.policy.become_member(self.owner, self.id)
        last, self.auth = self.old.become_member(self.owner, self.id)
        await_state(self.feeder, self.id, self.ada.put(self.id, POLICY, self.policy.entry) if is_policed else last)
        self.member.user = self.mia.id
        become_member(self.member, self.id, self.feeder)
        self.settle()

    def settle(self):
        """Waits until the member has everything, without reading it."""
        last = self.ada.say(self.id, "-")
        require(within(40, lambda: last.encode() in self.member.state(self.id).body), "the member does not get an event")

    def send_unsigned(self, content, kind="m.room.message"):
        event = self.old.event(self.id, kind, content, self.owner.state(self.id).json["heads"], self.auth, depth=100)
        require(self.old.push(self.owner, [event]), "the old homeserver's event is not taken")
        await_state(self.feeder, self.id, event_id(event))
        return event_id(event)


def catch_up(person, room):
    """One sync. If that is `limited`, the gap is filled as the specification says. Returns all the new events."""
    since = person.since
    timeline = person.sync()["join"].get(room, {}).get("timeline", {})
    return (person.scroll(room, timeline["prev_batch"], since) if timeline.get("limited") else []) + timeline.get("events", [])


@set_up()
def damage(server, text, name="server.db"):
    """Stops a server, and flips one bit where a file has this text."""
    server.process.terminate()
    server.process.wait()
    file, text = next(server.data.glob(name)), text.encode()
    require(text in (data := file.read_bytes()), f"{name} lacks the row that is to be damaged")
    file.write_bytes(data.replace(text, bytes([text[0] ^ 1]) + text[1:]))


@set_up()
def lose_index_row(server, user):
    """Damages the page with a user's row in the streams' index, which other users fill, and accepts the loss."""
    crowded = server.ok("a room", f"{API}/rooms", {"creator": f"@host:{server.name}"}).json["room_id"]
    for number in range(80):
        server.set_membership(crowded, f"@{'0z'[number % 2]}{number}:{server.name}", "join")
    server.ok("a list of rooms", f"{API}/users/{escape(user)}/rooms")
    server.kill() if CONTROL else damage(server, f'["{user}"')
    server.launch()
    server.require_ready() if CONTROL else accept_loss(server)


@must_hold
def damaged_index_takes_no_room_from_a_user():
    """One bit of `server.db` flips, in rows that can be made again from the rooms. The operator accepts the loss.
    In the control the server is only restarted."""
    with set_up():
        ada = Person(server := homeserver("A").start(), "ada")
        room = ada.create()
        lose_index_row(server, ada.id)
        require(patiently(20, ada.try_to_log_in).status == 200, "the account is lost")
        require(server.membership(room, ada.id) == "join", "the join is lost")
    rooms, said = ada.ok("GET", "joined_rooms")["joined_rooms"], patiently(20, lambda: ada.try_to_say(room))
    require(rooms == [room] and said.status == 200, f"the room's state has ada as joined. Her `joined_rooms` are {rooms}, and a message gets {said}")


@must_hold
def damaged_index_gives_no_name_away():
    """The same for a user of the local API, whose name somebody then tries to register."""
    with set_up():
        server = homeserver("A").start()
        server.create("invite")
        lose_index_row(server, server.user)
        server.kill()
        server.flags = [it for it in server.flags if "registration_token" not in str(it)] + ["--set=client.registration_token=a-new-token-for-the-scenarios"]
        lib.clients.TOKEN = "a-new-token-for-the-scenarios"
        Person(server.start(), "newcomer")
    reply = patiently(20, Person(server, "a", register=False).try_to_register)
    require(reply.status == 400, f"registering the name of a room's joined creator gets {reply.status}")


@must_hold
def damage_makes_no_user_seem_to_have_left():
    """A replica that is a member of a room starts with a damaged `server.db`, while that room's residents are out of reach.
    The other replica makes the loss good. In the control nothing is damaged."""
    with set_up():
        links = Links()
        start_all([witness := homeserver("W", links=links), feeder := homeserver("F", links=links)])
        feeder.settle_in(room := witness.create(), [witness])
        ada = Person(server := replicas(2, witnesses=[witness], links=links)[0], "ada")
        server.user = ada.id
        become_member(server, room, feeder)
        ada.sync()
        for number in range(60):
            ada.ok("PUT", "directory/room/" + escape(f"#alias{number}{'-' * 150}:{server.name}"), {"room_id": room})
        server.kill() if CONTROL else damage(server, "#alias30-")
        links.cut_off(witness, feeder)
        server.launch()
        require(within(60, lambda: ada.ask("GET", "account/whoami").status == 200), "the replica does not take clients")

    def check():
        synced, listed = ada.ask("GET", "sync", since=ada.since), ada.ask("GET", "joined_rooms")
        has_left, is_unlisted = synced.status == 200 and room in synced.json["rooms"]["leave"], listed.status == 200 and room not in str(listed)
        require(not (has_left or is_unlisted), f"ada has never left. /sync has the room under `leave`: {has_left}. `joined_rooms` gets {listed}")
    throughout(8, check)


@must_hold
def page_omits_no_unanswered_message():
    """The policy server fails just as an honest message comes unsigned. Clients of a resident and of a member sync, and fill their gaps.
    Then it is back, and they go on. In the control it does not fail."""
    room = PolicedRoom()
    got = {it: [] for it in (room.ada, room.mia)}
    with set_up():
        for person in got:
            person.sync()
        CONTROL or room.policy.fail_with(FAILURE)
        event = room.send_unsigned({"body": "honest"})
        require(within(40, lambda: event.encode() in room.member.state(room.id).body), "the member does not get the message")
    asked = {str(it): it.ask_in(room.id, "GET", f"event/{escape(event)}").status for it in got}
    recovery = Background(lambda: (time.sleep(10), room.policy.fail_with(None)))  # for clients that are told to wait
    for person in got:
        got[person] += bodies(catch_up(person, room.id))
    recovery.result()
    time.sleep(6)
    room.settle()
    lacking = [str(it) for it in got if "honest" not in got[it] + bodies(catch_up(it, room.id))]
    require(not lacking and 404 not in asked.values(), f"{lacking} never get the message, although they have filled each gap. Asking for it got {asked}")


@must_hold
def denied_request_hides_nothing_for_good():
    """For a moment the policy server answers 403, "your server is not allowed to ask". In the control it answers 502."""
    room = PolicedRoom()
    with set_up():
        room.policy.fail_with(FAILURE if CONTROL else (403, {}, b'{"errcode":"M_FORBIDDEN","error":"Your server is not allowed to request a signature."}'))
        event = room.send_unsigned({"body": "honest"})
        require(within(40, lambda: event.encode() in room.member.state(room.id).body), "the member does not get the message")
        for person in room.ada, room.mia:
            person.sees(room.id, event)
        room.policy.fail_with(None)
    lacking = lambda: [str(it) for it in (room.ada, room.mia) if not it.sees(room.id, event)]
    require(within(20, lambda: not lacking()), f"the policy server has never judged the message, and it stays hidden from {lacking()}")


@must_hold
def later_policy_server_hides_no_earlier_message():
    """The policy server is removed by a redaction of its entry, and users talk. Later it is set again.
    In the control it is removed by an empty entry."""
    room = PolicedRoom()
    with set_up():
        entry = room.ada.ok_in(room.id, "GET", f"state/{POLICY}/", format="event")["event_id"]
        room.ada.put(room.id, POLICY, {}) if CONTROL else room.ada.redact(room.id, entry)
        room.settle()
        said = [it.say(room.id, "that filter took all for spam") for it in (room.ada, room.mia)]
        room.ada.put(room.id, POLICY, room.policy.entry)
        room.settle()
    shown = {str(it): sum(it.sees(room.id, event) for event in said) for it in (room.ada, room.mia)}
    require(set(shown.values()) == {2}, f"two messages got 200 while no policy server was in force. So many of them are shown: {shown}")


@must_hold
def renewed_ban_outlasts_forks_around_its_renewal():
    """A message from before a ban arrives while its moderator is demoted, so that the ban is reset where it is sent again.
    Two more forks follow. In the control that first message does not come."""
    room = PolicedRoom()

    def fork(*parents):
        event = room.old.event(room.id, "m.room.message", {"body": str(time.time())}, list(parents), room.auth, depth=100)
        require(room.old.push(room.owner, [event]), "a message is not taken")
        return event_id(event)

    with set_up():
        (moderator := Person(room.owner, "moderator")).join(room.id)
        before, spammer = room.ada.set_level(room.id, moderator, 50), "@troll:nowhere.invalid"
        moderator.do(room.id, "ban", spammer)
        due = [] if CONTROL else [before]
        room.policy.before_signing = lambda event: event["type"] == "m.room.member" and due and fork(due.pop())
        demotion = room.ada.set_level(room.id, moderator, 0)
        entry = lambda: room.ada.ask_in(room.id, "GET", f"state/m.room.member/{escape(spammer)}", format="event").json
        require(within(20, lambda: entry().get("sender") == room.ada.id), "the ban is not sent again")
        await_state(room.owner, room.id, last := fork(fork(entry()["event_id"], fork(demotion)), fork(before)))
    require(room.owner.membership(room.id, spammer, last) == "ban", "the ban and its renewal are both reset")


def require_no_spam_past(endpoint, lie):
    room = PolicedRoom(meddle=lambda asked, *_: (200, lie) if asked == endpoint and not CONTROL else None)
    with set_up():
        for body in "spam", "ham":
            room.send_unsigned({"body": body})
        room.settle()
    shown = bodies(room.mia.scroll(room.id))
    require("ham" in shown and "spam" not in shown, f"the member shows {shown}")


@must_hold
def resident_cannot_pass_spam_off_as_signed():
    """A member's feeder says that no event lacks the policy server's signature. In the control it is honest."""
    require_no_spam_past("unapproved", b"[]")


@must_hold
def resident_cannot_say_that_the_policy_server_has_left():
    """A member's feeder says that the policy server has no joined user. In the control it is honest."""
    require_no_spam_past("joined_user", b"null")


@must_hold
def member_obeys_a_policy_server_that_was_set_in_a_gap():
    """A policy server is set during a wave of spam, and the feeder gets both at once. In the control it was set before."""
    room = PolicedRoom(is_policed=CONTROL)
    with set_up():
        reader, lines = Reader(room.member, room.id), []
        room.links.separate([room.feeder], [room.owner])
        CONTROL or room.ada.put(room.id, POLICY, room.policy.entry)
        last = room.ada.say(room.id)
        for number in range(3000):
            last = event_id(event := room.old.event(room.id, "m.room.message", {"body": "spam"}, [last], room.auth, depth=100 + number))
            lines.append(json.dumps(event).encode())
        require(len(room.owner.post(lines)) == len(lines), "the spam is not taken")
        room.links.heal()
    has_all = lambda: last.encode() in (state := room.member.state(room.id)).body and not state.json["member"]["has_gap"]
    count = lambda: sum(it["event"]["content"] == {"body": "spam"} for it in reader.items)
    has_ended = within(120, lambda: (reader.read(), count() or has_all())[1])
    require(not count(), f"the member shows {count()} unsigned messages that follow the policy entry, and that the policy server refuses")
    with set_up():
        require(has_ended, "the member does not catch up")


@must_hold
def refusal_outlasts_becoming_a_resident():
    """A member hides refused spam. The policy server is removed, and the member becomes a resident. In the control it stays a member."""
    room = PolicedRoom()
    with set_up():
        spam = room.send_unsigned({"body": "spam"})
        room.settle()
        require(not any(it.sees(room.id, spam) for it in (room.ada, room.mia)), "the spam is shown at first")
        room.ada.put(room.id, POLICY, {})
        room.settle()
        if not CONTROL:
            room.member.settle_in(room.id, [room.feeder])
            require(within(30, lambda: b'"member":' not in room.member.state(room.id).body), "the member does not hand over")
    throughout(2, lambda: require("spam" not in bodies(room.mia.scroll(room.id)), "spam that was hidden for good is shown"))


@must_hold
def refused_redaction_is_shown_nowhere():
    """A spammer redacts its own harmless message, with the spam as the reason. In the control the spam is a message."""
    room = PolicedRoom()
    with set_up():
        content = {"redacts": room.send_unsigned({"body": "honest"}), "reason": "buy spam"}
        spam = room.send_unsigned(content, "m.room.message" if CONTROL else "m.room.redaction")
        room.settle()
        require(not any(it.sees(room.id, spam) for it in (room.ada, room.mia)), "the spam is not refused")
    shown = [str(it) for it in (room.ada, room.mia) if "buy spam" in json.dumps(it.scroll(room.id))]
    require(not shown, f"{shown} get the refused event, with its text, in `redacted_because`")


@must_hold
def member_gives_a_message_that_was_redacted_before_its_join(asks_first=False):
    """A client of a member scrolls back to before the join. In the control the message is not redacted."""
    with set_up():
        start_all([owner := homeserver("A"), feeder := homeserver("F"), member := homeserver("M", witnesses=[owner])])
        ada, mia = Person(owner, "ada"), Person(member, "mia")
        feeder.settle_in(room := ada.create(), [owner])
        event = ada.say(room)
        await_state(feeder, room, ada.say(room) if CONTROL else ada.redact(room, event))
        member.user = mia.id
        become_member(member, room, feeder)
    if asks_first:
        require((reply := mia.ask_in(room, "GET", f"event/{escape(event)}")).status == 200, f"the message gets {reply}")
    ours, theirs = ({it["event_id"]: it["type"] for it in person.scroll(room)} for person in (mia, ada))
    lacking, reply = [kind for it, kind in theirs.items() if it not in ours], mia.ask_in(room, "GET", f"event/{escape(event)}")
    require(not lacking and reply.status == 200, f"the member's pages lack {lacking}, which a resident's have. The message gets {reply}")


@must_hold
def member_gives_an_old_redacted_message_by_its_id():
    """The same, but the client asks for the message before it scrolls back. In the control it asks afterwards."""
    member_gives_a_message_that_was_redacted_before_its_join(not CONTROL)


@must_hold
def invited_name_can_be_registered_on_a_member():
    """Somebody is invited before they have registered. In the control their server is a resident of that room."""
    room = PolicedRoom(is_policed=False)
    with set_up():
        newcomer = Person(room.feeder if CONTROL else room.member, "newcomer", register=False)
        room.ada.do(room.id, "invite", newcomer)
        room.settle()
    reply = patiently(20, newcomer.try_to_register)
    require(reply.status == 200, f"nobody has ever had that name, and registering it gets {reply}")


@must_hold
def slow_leave_hides_no_acknowledged_message():
    """While the policy server signs Bob's leave, a kick or a mute, the same server acknowledges a message of Bob's.
    In the control the message comes just before that request."""
    room = PolicedRoom()
    changes = {"leave": lambda bob: bob.leave(room.id), "kick": lambda bob: room.ada.do(room.id, "kick", bob),
               "mute": lambda _: room.ada.put(room.id, "m.room.power_levels", {"events_default": 50})}
    hidden = []
    for name, change in changes.items():
        def speak(event):
            if "state_key" in event and not replies:  # noqa: B023
                replies.append(Background(bob.try_to_say, room.id))  # noqa: B023
                replies[0].join(3)  # noqa: B023

        with set_up():
            (bob := Person(room.owner, f"bob-{name}")).join(room.id)
            replies = []
            CONTROL and speak({"state_key": ""})
            room.policy.before_signing = speak
            change(bob)
            room.policy.before_signing, said = lambda event: None, replies[0].result()
            room.settle()
        hidden += [name] * (said.status == 200 and not all(it.sees(room.id, said.json["event_id"]) for it in (room.ada, room.mia)))
    require(not hidden, f"a message got 200 before the {hidden} was made, on the same server, and is hidden as if it evaded that")


@must_hold
def renewal_undoes_no_later_change():
    """A moderator is demoted. While the policy server signs the first renewal, the owner lifts one of that moderator's bans and closes
    the room, on the same server. In the control the owner waits for the renewal's end."""
    def change(event):
        if event["type"] == ACL and not changes:
            changes.append(Background(lambda: (ada.do(room.id, "unban", banned), ada.put(room.id, RULES, {"join_rule": "invite"}))))
            changes[0].join(3)

    room, banned, changes = PolicedRoom(), "@banned:elsewhere.invalid", []
    with set_up():
        ada, moderator = room.ada, Person(room.owner, "moderator")
        moderator.join(room.id)
        ada.set_level(room.id, moderator, 100)
        moderator.put(room.id, ACL, {"allow": ["*"]})
        moderator.put(room.id, RULES, {"join_rule": "public"})
        moderator.do(room.id, "ban", banned)
        if not CONTROL:
            room.policy.before_signing = change
        ada.set_level(room.id, moderator, 0)
        change({"type": ACL})
        changes[0].result()

    def check():
        state = ada.membership(room.id, banned), ada.ok_in(room.id, "GET", f"state/{RULES}/")["join_rule"]
        require(state == ("leave", "invite"), f"an unban and the join rule `invite` got 200, and the state has {state}")
    throughout(3, check)


@must_hold
def member_s_renewal_undoes_no_unban():
    """The same on a member, without any policy server. Its user demotes a moderator, and lifts some of the 60 bans during their renewal."""
    room, users = PolicedRoom(is_policed=False), [f"@user{number}:elsewhere.invalid" for number in range(60)]
    with set_up():
        room.owner.set_membership(room.id, moderator := f"@moderator:{room.owner.name}", "join")
        room.ada.set_level(room.id, moderator, 50)
        room.ada.set_level(room.id, room.mia, 100)
        for user in users:
            room.owner.set_membership(room.id, user, "ban", sender=moderator)
        room.settle()
        reader = Reader(room.owner, room.id)
        demotion = Background(room.mia.set_level, room.id, moderator, 0)
        while len(reader.read()) < 2 and demotion.is_alive():
            pass
        CONTROL and demotion.result()
        lifted = [it for it in users if it not in str(reader.items)][::6]
        for unban in [Background(room.member.set_membership, room.id, it, "leave") for it in lifted]:
            unban.result()
        demotion.result()

    def check():
        again = sum(room.owner.membership(room.id, it) == "ban" for it in lifted)
        require(not again, f"{len(lifted)} unbans got 200, and the same server has banned {again} of those users again")
    throughout(3, check)


@must_hold
def damaged_room_is_still_sent_to_synapse():
    """One bit flips in a room's file, in its list of Matrix servers. The operator accepts the loss, and a user speaks.
    In the control the server is only restarted."""
    with set_up():
        start_together(home := Home(), server := Server("A"))
        home.join(room := server.create(), server)
        await_event(home, [server.say(room) for _ in range(50)][-1])
        server.kill() if CONTROL else damage(server, '"share"', "rooms/*.db")
        server.launch()
        server.require_ready() if CONTROL else (within(30, lambda: b"damaged" in server.call(f"{API}/status").body), accept_loss(server))
        event = server.say(room, patience=30)
    require(within(90, lambda: home.has(event)), "a message got 200, and after 90 s without a fault the room's only other server lacks it")


@must_hold
def planned_leave_hides_no_acknowledged_message():
    """The same on a server with a replica, without any policy server. A message and a leave or a kick come together, each with a `txn_id`.
    In the control the leave or kick waits for the message's answer."""
    with set_up():
        room, said = (server := replicas(2)[0]).create(), []
    for number in range(20):
        with set_up():
            server.set_membership(room, user := f"@user{number}:{server.name}", "join")
            saying = Background(lambda: try_send(server, room, {"body": "goodbye"}, sender=user, txn_id="goodbye"))
            CONTROL and saying.join()
            server.set_membership(room, user, "leave", sender=(user, server.user)[number % 2], txn_id=user)
        said += [saying.result().json["event_id"]] if saying.result().status == 200 else []
    hidden = set(said) - {it["event_id"] for it in scrollback(server, room)}
    require(not hidden, f"{len(said)} messages got 200, and {len(hidden)} of them are hidden as if they evaded the removal that followed")
    return f"{len(said)} messages got 200"


@must_hold
def member_is_read_after_it_has_changed_sides():
    """In a partition a member gets a message that nobody reads. Its residents then go, and those of the other side feed it.
    In the control the room has no policy server."""
    room, policy = TwoBranches(), PolicyServer()
    member, others = room.member, [it for it in room.residents if it not in room.side]
    await_head = lambda event: require(within(60, lambda: event.encode() in member.state(room.id).body), "the member is not fed")
    with set_up():
        policy.become_member(room.admin, room.id)
        CONTROL or room.admin.send(room.id, POLICY, policy.entry, state_key="")
        room.settle()
        room.await_calm(member)
        room.links.separate([member, *room.side], others)
        await_head(room.side[0].say(room.id))
        for server in room.side:
            server.kill()
        room.links.heal()
        await_head(last := room.admin.say(room.id))
        require(within(60, lambda: not member.state(room.id).json["member"]["stale"]), "the member stays stale")
    read = lambda: member.call(in_room(room.id, "timeline"), timeout=60)
    require(within(30, lambda: last.encode() in read().body), f"the member is fed and not stale, and after 30 s its timeline gets {read()}")


@must_hold
def resident_s_renewal_undoes_no_unban():
    """The same on one lone server, without any policy server. Unbans are under way as the moderator is demoted. In the control they have ended."""
    server, users = Server("A").start(), [f"@user{number}:elsewhere.invalid" for number in range(300)]
    for _ in range(3):
        with set_up():
            server.set_membership(room := server.create(), moderator := f"@moderator:{server.name}", "join")
            server.send(room, "m.room.power_levels", {"users": {moderator: 50}}, state_key="")
            for user in users:
                server.set_membership(room, user, "ban", sender=moderator)
            unbans = [Background(lambda some: [server.set_membership(room, it, "leave") for it in some], users[first::6]) for first in range(6)]
            CONTROL and [it.result() for it in unbans]
            server.send(room, "m.room.power_levels", {"users": {}}, state_key="")
            [it.result() for it in unbans]
        again = sum(server.membership(room, it) == "ban" for it in users)
        require(not again, f"300 unbans got 200, and the same server has banned {again} of those users again")


@must_hold
def slow_leave_voids_no_acknowledged_redaction():
    """While the policy server signs a moderator's leave, the same server acknowledges its redaction. Another resident is down meanwhile.
    In the control the redaction comes just before that request."""
    def redact(event):
        if "state_key" in event and not replies:
            replies.append(Background(moderator.ask_in, room.id, "PUT", f"redact/{escape(message)}/1", {}))
            replies[0].join(3)

    room, replies = PolicedRoom(), []
    with set_up():
        (moderator := Person(room.owner, "moderator")).join(room.id)
        room.ada.set_level(room.id, moderator, 50)
        await_state(room.feeder, room.id, message := room.mia.say(room.id, "a secret"))
        room.feeder.kill()
        CONTROL and redact({"state_key": ""})
        room.policy.before_signing = redact
        moderator.leave(room.id)
        await_state(room.feeder.start(), room.id, room.ada.say(room.id))
    is_erased = lambda: b"a secret" not in room.feeder.ok("an event", in_room(room.id, f"events/{escape(message)}")).body
    require(replies[0].result().status != 200 or within(10, is_erased), "the redaction got 200, and the other resident keeps the words")


@must_hold
def decline_whose_reason_is_spam_is_refused_or_made():
    """A user of a resident and one of a member decline an invite with a reason that the policy server refuses, and then without one.
    A third gives one that is too long. In the control their reason is harmless."""
    room = PolicedRoom()
    for server, reason in (room.feeder, "spam"), (room.member, "spam"), (room.owner, "long " * 14_000):
        with set_up():
            room.ada.do(room.id, "invite", guest := Person(server, "guest"))
            require(within(30, lambda: guest.sync(500) and guest.places.get(room.id) == "invite"), "the invite does not come")
            room.settle()
        reply = patiently(20, lambda it=reason: guest.ask_in(room.id, "POST", "leave", {"reason": "busy" if CONTROL else it}))
        if reply.status != 200:
            guest.since = None
            require(room.id in guest.sync()["invite"], f"the decline gets {reply}, and the invite is gone")
            guest.leave(room.id)
        require(within(20, lambda: room.ada.membership(room.id, guest) == "leave"),
                f"on {server} the decline gets {reply.status}, and the room keeps the invite")


run([decline_whose_reason_is_spam_is_refused_or_made, resident_s_renewal_undoes_no_unban, slow_leave_voids_no_acknowledged_redaction,
     planned_leave_hides_no_acknowledged_message, member_is_read_after_it_has_changed_sides,
     slow_leave_hides_no_acknowledged_message, renewal_undoes_no_later_change, member_s_renewal_undoes_no_unban,
     damaged_room_is_still_sent_to_synapse,
     damaged_index_takes_no_room_from_a_user, damaged_index_gives_no_name_away, damage_makes_no_user_seem_to_have_left,
     page_omits_no_unanswered_message, denied_request_hides_nothing_for_good, later_policy_server_hides_no_earlier_message,
     member_obeys_a_policy_server_that_was_set_in_a_gap, refusal_outlasts_becoming_a_resident, refused_redaction_is_shown_nowhere,
     renewed_ban_outlasts_forks_around_its_renewal,
     resident_cannot_pass_spam_off_as_signed, resident_cannot_say_that_the_policy_server_has_left,
     member_gives_an_old_redacted_message_by_its_id,
           member_gives_a_message_that_was_redacted_before_its_join, invited_name_can_be_registered_on_a_member], seconds=240)
