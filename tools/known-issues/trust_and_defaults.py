"""What a server takes on trust, and what its default settings leave open."""
import json
import os
import shutil
import threading
import time
from types import MappingProxyType

from lib import clients
from lib.clients import Person, homeserver
from lib.federation import (
    API,
    Server,
    escape,
    in_room,
    patiently,
    require_alike,
    start_all,
)
from lib.gaps import Home
from lib.hostile import Hostile, canonical, event_id, now_ms
from lib.joins import NotarisedRoom, Reader, join_status, try_send
from lib.marks import Liars, asks_for, rejudge
from lib.members import Front, Links, Room
from lib.operating import Operated
from lib.replicas import Machine, replicas
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

MEMBER = "m.room.member"


def content_of(server, room, event):
    return server.ok("an event", in_room(room, f"events/{escape(event)}")).json["content"]


def timeline_has(server, room, words):
    return words.encode() in server.ok("the timeline", in_room(room, "timeline?limit=100")).body


def on_default_settings(server):
    """Its signing key goes where the program puts it, and its home is a folder of the scenario's."""
    place = server.flags.index("--signing-key")
    del server.flags[place:place + 2]
    (home := FOLDER / "home").mkdir(exist_ok=True)
    os.environ.update(HOME=str(home), XDG_STATE_HOME=str(home))
    return server


@must_hold
def upgrade_keeps_the_replicas_of_the_old_variable():
    """Two replicas are named by ROOMSTATE_PEERS, and A is upgraded. It must refuse to start, or go on copying what it
    acknowledges. In the control the operator renames the variable."""
    links, first, second = Links(), Operated("A", old=True), Operated("B", old=True)
    links.attach(first, second)
    with set_up():
        first.launch("env", f"ROOMSTATE_PEERS={second.name}")
        second.launch("env", f"ROOMSTATE_PEERS={first.name}")
        first.require_ready(), second.require_ready()
        room = first.create()
        require(patiently(10, lambda: first.try_to_say(room)).json["copies"] == 1, "the old release makes no copy")
        first.stop()
    first.is_old = False
    first.launch("env", f"ROOMSTATE_{'REPLICAS' if CONTROL else 'PEERS'}={second.name}")
    if not first.gets_ready(30) and first.has_exited():
        return "it refuses to start"
    links.cut_off(first)
    time.sleep(1)
    sent = first.try_to_say(room)
    first.wipe()
    if sent.status == 200:
        require(second.event(room, sent.json["event_id"]).status == 200,
                f"A has acknowledged an event with copies: {sent.json['copies']}, and it has gone with one disk")


def kicked_by_a_former_moderator(room, level):
    """A hostile server's user with this level is kicked by a moderator, who then loses its power.
    Returns a message of that server's other user, one of the owner's, and a way to redact on the parent from before the kick."""
    hostile, moderator, admin = Hostile(), room.witnesses[1], room.admin
    troll = hostile.user
    hostile.user = f"@neighbour:{hostile.name}"
    join, auth = hostile.become_member(admin, room.id)
    require(hostile.push(admin, [theirs := hostile.message(room.id, [join], auth, "the neighbour's words")]), "a message is refused")
    hostile.user = troll
    join, _ = hostile.become_member(admin, room.id)
    levels = room.set_levels(users={moderator.user: 100, troll: level})
    require_alike(room.residents, room.id, ours := admin.say(room.id, "the owner's words"))
    require_alike(room.residents, room.id, moderator.set_membership(room.id, troll, "leave"))
    room.set_levels(users={moderator.user: 100 if CONTROL else 0, troll: level}, invite=1)
    room.settle()

    def redact(target):
        own = [] if target else [hostile.message(room.id, [ours], [levels, join], "its own words")]
        redaction = hostile.event(room.id, "m.room.redaction", {"redacts": target or event_id(own[0])}, [*map(event_id, own)] or [ours], [levels, join])
        admin.post([*map(canonical, [redaction, *own])])
        return event_id(redaction)
    return event_id(theirs), ours, redact


def require_no_erasure(room, member, redaction, target, is_judged=True):
    with set_up():
        require_alike(room.residents, room.id, redaction)
        room.await_shown(member, room.admin.say(room.id))
        is_judged and room.await_calm(member)
        require(all(content_of(it, room.id, target) for it in room.residents), "a resident obeys the redaction")
    time.sleep(2)
    require(content_of(member, room.id, target), "the member has erased a message that all residents keep")


@must_hold
def member_ignores_a_kicked_user_s_redaction():
    """A kicked user backdates a redaction of its neighbour's message, after the moderator has lost its power.
    The residents ignore it, and so must the member. In the control the moderator keeps its power."""
    room = Room()
    with set_up():
        member = room.let_in()
        target, _, redact = kicked_by_a_former_moderator(room, 0)
        room.await_shown(member, room.admin.say(room.id))
    require_no_erasure(room, member, redact(target), target)


@must_hold
def one_resident_cannot_have_a_member_erase_the_owner_s_message(has_busy_witnesses=False):
    """The same with a kicked moderator, the owner's message, and a member that has joined since. The one resident that is
    no witness says that it knows of no kick. In the control the moderator who kicked keeps its power."""
    room, posting, redaction = Room(), threading.Lock(), None

    def lie(signer, *said):
        if signer in room.others or has_busy_witnesses:
            with posting:
                rejudge(*said, lambda event, _: event == redaction, "redacts_any" if signer in room.others else "wait")
    with set_up():
        _, target, redact = kicked_by_a_former_moderator(room, 50)
        liars = Liars(room, member := room.newcomer(), lie)
        room.let_in(member)
    with posting:
        redaction = redact(target)
    require_no_erasure(room, member, redaction, target, not has_busy_witnesses)
    liars.require_lies()


@must_hold
def member_that_never_saw_a_kick_keeps_the_kicked_user_s_message():
    """The kicked user's backdated redaction names its own message, and the member has joined since the kick. The control is as above."""
    room = Room()
    with set_up():
        _, _, redact = kicked_by_a_former_moderator(room, 0)
        member = room.let_in()
    redaction = redact(None)
    require_no_erasure(room, member, redaction, content_of(room.admin, room.id, redaction)["redacts"])


@must_hold
def one_resident_erases_nothing_while_the_witnesses_are_busy():
    """The same while the witnesses put off judging that redaction. In the control they judge it."""
    one_resident_cannot_have_a_member_erase_the_owner_s_message(not CONTROL)


@must_hold
def stuck_resident_s_message_resets_nothing_on_synapse():
    """While a resident is down, a moderator on Synapse bans a troll and is demoted, and an invite is redacted. The resident
    says that it is stuck. Its user's message may be refused, and must not lift that ban. In the control nothing is redacted."""
    require_ban_to_outlast_a_message(is_chosen=True)


@must_hold
def message_resets_nothing_on_a_synapse_that_joined_through_us():
    """The same in a room of the resident's, where its operator has chosen no server."""
    require_ban_to_outlast_a_message(is_chosen=False)


def require_ban_to_outlast_a_message(is_chosen):
    home, resident = Home().start(), Server("A").start()
    troll_id = f"@troll:{home.name}"
    with set_up():
        moderator, troll, _ = (home.register(name) for name in ("moderator", "troll", "guest"))
        users = {f"@moderator:{home.name}": 50}
        if is_chosen:
            room = home.create(power_level_content_override={"users": users})
        else:
            resident.send(room := resident.create(), "m.room.power_levels", {"users": users | {home.user: 100}}, state_key="")
            home.join(room, resident)
        home.join(room, resident, moderator), home.join(room, resident, troll)
        is_chosen and resident.settle_in(room, [home], 60)
        require_alike([resident], room, home.tell(room), 60)
        resident.kill()
        home.do(room, "invite", user_id=f"@guest:{home.name}", reason="a typo")
        if not CONTROL:
            home.in_room(home.token, room, "PUT", f"redact/{escape(home.entries(room)[MEMBER, f'@guest:{home.name}'])}/1", {})
        home.do(room, "ban", moderator, user_id=troll_id)
        levels = home.in_room(home.token, room, "GET", "state/m.room.power_levels/")
        home.send(room, "m.room.power_levels", levels | {"users": {}}, "")
        home.stop()  # which empties its queue, as a long outage does
        home.start()
        resident.start()
        is_stuck = lambda: (resident.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("stuck" if is_chosen else "missing_whole")
        require(within(40, lambda: is_stuck() or resident.membership(room, troll_id) == "ban"), "A is neither stuck nor has the ban")
    if (sent := try_send(resident, room, {"msgtype": "m.text", "body": "hello"})).status != 200:
        return require(sent.status in (429, 503), f"the message gets {sent}")
    within(15, lambda: home.has(sent.json["event_id"]))
    home.tell(room)
    found = home.in_room(home.token, room, "GET", f"state/{MEMBER}/{escape(troll_id)}")["membership"]
    require(found == "ban", f"after one message from the stuck resident, the banned user's membership on Synapse is {found}")


@must_hold
def member_hides_a_message_that_came_before_the_ban_it_evades(has_busy_witnesses=False):
    """A user speaks on the member's side of a partition, after its ban on the other. After the heal the residents hide that
    message, and so must the member. In the control the member is on the ban's side."""
    room = Room("F G")
    troll = room.others[1]
    with set_up():
        member = room.newcomer()
        for resident in room.residents * has_busy_witnesses:
            Front(room.links, member, resident).meddle = lambda endpoint, body, _: (503, b"") if asks_for(endpoint, body) == "judgement" else None
        room.let_in(member)
        room.settle()
        room.links.cut_off(troll if CONTROL else room.admin)
        time.sleep(1)
        ban = room.admin.set_membership(room.id, troll.user, "ban")
        said = troll.say(room.id, "evasion")
        if not CONTROL:
            room.await_shown(member, said)
        room.links.heal()
        room.admin.post([troll.ok("an event", in_room(room.id, f"events/{escape(said)}")).body])
        room.await_shown(member, ban, 60)
        room.await_shown(member, room.admin.say(room.id))
        room.await_calm(member)
        require(not any(timeline_has(it, room.id, "evasion") for it in room.witnesses), "a resident shows it")
    eventually(15, lambda: require(not timeline_has(member, room.id, "evasion"), "a new reader of the member's timeline gets the message"))


@must_hold
def member_hides_an_evading_message_while_its_witnesses_are_busy():
    """The same while the member gets no marks but those in its feed. In the control it does."""
    member_hides_a_message_that_came_before_the_ban_it_evades(not CONTROL)


@must_hold
def member_hides_a_message_after_an_unmerged_ban():
    """A member's witnesses have a ban from a far branch, which no resident has merged yet. The member must not show what the banned user
    says afterwards on the main branch. In the control the ban is on the main branch."""
    room, moderator, troll = Room(), Hostile(), Hostile()
    with set_up():
        their_join, _ = moderator.become_member(room.admin, room.id)
        join, _ = troll.become_member(room.admin, room.id)
        require_alike(room.residents, room.id, fork := room.set_levels(users={moderator.user: 50}))
        rules = room.admin.ok("an entry", in_room(room.id, "entry?type=m.room.join_rules&state_key=&inline=false")).json["entry"]
        last, lines = fork, []
        for number in range(12_000):
            user = f"@u{number}:{moderator.name}"
            event = moderator.event(room.id, MEMBER, {"membership": "join"}, [last], [fork, rules], sender=user, state_key=user, depth=50 + number)
            last = event_id(event)
            lines.append(canonical(event))
        post_everywhere(room, lines)
        member = room.let_in()
        room.await_shown(member, head := room.admin.say(room.id))
        reader = Reader(member, room.id)
        ban = moderator.event(room.id, MEMBER, {"membership": "ban"}, [head if CONTROL else fork], [fork, their_join], state_key=troll.user)
        post_everywhere(room, [canonical(ban)], settles=False)
        require_alike(room.residents, room.id, event_id(ban), 30)
    post_everywhere(room, [canonical(said := troll.message(room.id, [head], [fork, join], "evasion"))], settles=False)
    throughout(10, lambda: require(event_id(said) not in reader.read(), "the member shows a message after its sender's ban"))
    require(within(40, lambda: event_id(ban) in reader.read()), "the member never shows the ban")
    require(event_id(said) not in reader.read(), "the member shows the message with the ban")


def post_everywhere(room, lines, settles=True):
    def post(server):
        for start in range(0, len(lines), 2000):
            server.ok("posted events", f"{API}/events", b"\n".join(lines[start:start + 2000]) + b"\n", 60)
    for posting in [Background(post, it) for it in room.residents]:
        posting.result()
    if settles:
        require_alike(room.residents, room.id, event_id(json.loads(lines[-1])), 90)
        room.settle()


@must_hold
def partition_does_not_make_a_true_join_lost():
    """A newcomer joins on two notaries' word in a partition, and then reaches only the other side for five minutes. Its user may
    be told to wait, but not that it is out of the room. In the control it reaches all servers. This takes five minutes."""
    room = NotarisedRoom()
    near = room.others[0], *room.witnesses[1:]
    with set_up():
        member = room.newcomer()
        member.flags = [it for it in member.flags if not str(it).startswith("--notary=")]
        room.links.cut_off(member.start(), *near)
        time.sleep(1)
        require_alike(near, room.id, near[0].set_membership(room.id, f"@other:{near[0].name}", "join"))
        time.sleep(3)
        join = member.join(room.id, near[:1])
        require(join.reached("verified") and join.last.get("chosen_by") == "room", f"the join: {join}")
    room.links.heal() if CONTROL else room.links.cut_off(*near)
    began = time.monotonic()
    within(300, lambda: join_status(member, room.id).get("withdrawn"))
    sent = try_send(member, room.id, {"body": "hello"})
    require(sent.status in (200, 429, 503), f"after {time.monotonic() - began:.0f} s a message gets {sent}")


@must_hold
def backdated_events_do_not_empty_a_member_s_timeline():
    """A user sends 2,500 backdated messages, which cite 47,500 events from before a member's join. A reader that has paused
    meanwhile must still get the message that came next. In the control they cite none."""
    room, troll = Room(), Hostile()
    with set_up():
        last, auth = troll.become_member(room.admin, room.id)
        old, lines, then = [], [], now_ms()
        for number in range(47_500):
            lines.append(canonical(event := troll.event(room.id, "m.room.message", {}, [last], auth, depth=50 + number)))
            old.append(last := event_id(event))
        post_everywhere(room, lines)
        member = room.let_in()
        reader = Reader(member, room.id)
        room.await_shown(member, said := room.admin.say(room.id))
    events, last = [], said
    for start in range(0, len(old), 19):
        cited = [] if CONTROL else old[start:start + 19]
        events.append(troll.event(room.id, "m.room.message", {}, [last, *cited], auth, origin_server_ts=then, depth=50_000 + start))
        last = event_id(events[-1])
    for start in range(0, len(events), 100):  # few enough for one frame
        troll.push(room.admin, part := events[start:start + 100], 60)
        within(2, lambda: event_id(part[-1]).encode() in member.state(room.id).body)

    def check():
        page = member.call(in_room(room.id, f"timeline?limit=5&from={reader.token}"))
        require(page.status != 200 or said.encode() in page.body, "the member has dropped its timeline")
    throughout(60, check)


@must_hold
def stream_does_not_leave_out_a_room_with_a_loss():
    """A room's files are put back to before a user's join, while the other resident is down. The server knows of that loss.
    The user's stream may be refused, or call the room unavailable, but not leave it out. In the control nothing is put back."""
    server, other = Operated("A"), Server("B")
    start_all([server, other])
    user = f"@ada:{server.name}"
    with set_up():
        server.settle_in(room := other.create(), [other])
        server.stop()
        shutil.copytree(server.data / "rooms", FOLDER / "rooms")
        require_alike([server.start(), other], room, server.set_membership(room, user, "join"))
        other.kill()
        server.stop()
        if not CONTROL:
            shutil.rmtree(server.data / "rooms")
            shutil.copytree(FOLDER / "rooms", server.data / "rooms")
        server.launch_until_alive()
        server.gets_ready(15)
    throughout(5, lambda: require_in_stream(server, user, room))


@must_hold
def stream_does_not_leave_out_a_room_after_a_restart():
    """The same without any loss. The server's first question about a stream comes just after a restart, while the other resident
    is down. In the control it comes once the server is ready."""
    server, other = Operated("A"), Server("B")
    start_all([server, other])
    with set_up():
        server.settle_in(room := other.create(), [other])
        other.kill()
        server.restart()
        if CONTROL:
            server.require_ready()
    require_in_stream(server, server.user, room)


def require_in_stream(server, user, room):
    reply = server.call(f"{API}/users/{escape(user)}/stream")
    require(reply.status in (429, 503) or reply.status == 200 and room.encode() in reply.body, f"the user's stream is {reply}")


@must_hold
def new_account_does_not_inherit_a_lost_one_s_rooms():
    """Ada registers after the last backup, and is invited to a private room elsewhere. The backup is restored as the guide says.
    Whoever then registers her name must not read that room. In the control that person picks another name."""
    server, other = Operated("A", clients=True), homeserver("B")
    start_all([server, other])
    with set_up():
        backup = server.backup()
        ada, bob = Person(server, "ada"), Person(other, "bob")
        bob.do(room := bob.create(preset="private_chat"), "invite", ada)
        ada.join(room, other)
        ada.await_event(room, bob.say(room, "the secret"))
        server.restore(backup)
        server.do("accept-loss")
        clients.TOKEN = "a-new-token-after-the-loss"
        server.flags.append(f"--set=client.registration_token={clients.TOKEN}")
        server.restart()
        server.require_ready()
        Person(server, "somebody")
    thief = Person(server, "mallory" if CONTROL else "ada", register=False)
    if patiently(10, thief.try_to_register).status == 200:
        patiently(20, lambda: thief.ask("POST", f"join/{escape(room)}", {}, server_name=other.name))
        reads = lambda: b"the secret" in thief.ask_in(room, "GET", "messages", dir="b", limit=50).body
        require(not within(10, reads), "a new account reads the private room of the lost one")


class Scripted(Hostile):
    """It gives these answers by a part of the path, with the header that Synapse needs."""

    answers = MappingProxyType({})

    def _answer(self, path):
        own = [(200, {}, canonical(answer)) for part, answer in self.answers.items() if part in path]
        status, _, body = own[0] if own else super()._answer(path)
        return status, {"Content-Type": "application/json"}, body


@must_hold
def liar_cannot_make_the_module_skip_its_check():
    """A Synapse with the module and an honest witness joins through a liar, whose template has a parent that nobody else has,
    and whose state lacks a ban. The join must fail, or have that ban. In the control `unverifiable` is `refuse`."""
    witness, liar = Server("W").start(), Scripted()
    config = {"mode": "on", "witnesses": [witness.name], "threshold": 1} | ({"unverifiable": "refuse"} if CONTROL else {})
    home = Home(modules=[{"module": "roomstate_synapse.Roomstate", "config": config}]).start()
    troll = f"@troll:{witness.name}"
    with set_up():
        witness.set_membership(room := witness.create(), troll, "join")
        witness.set_membership(room, troll, "ban")
        join, auth = liar.become_member(witness, room)
        events = [json.loads(line) for line in witness.export(room).splitlines()]
        state = [it for it in events if "state_key" in it and it["content"].get("membership") != "ban"]
    template = {"room_id": room, "type": MEMBER, "sender": home.user, "state_key": home.user, "content": {"membership": "join"}, "depth": 50,
                "prev_events": [event_id(liar.message(room, [join], auth))], "auth_events": liar.join_auth[:-1], "origin_server_ts": now_ms()}
    liar.answers = {"/make_join/": {"room_version": "12", "event": template}, "/send_join/": {"state": state, "auth_chain": state}}
    if home.ask("POST", f"/join/{escape(room)}?via={liar.name}", {}).status == 200:
        found = home.in_room(home.token, room, "GET", f"state/{MEMBER}/{escape(troll)}")["membership"]
        require(found == "ban", f"Synapse has joined, and the banned user's membership is {found}")


@must_hold
def removed_resident_acknowledges_no_message():
    """While a resident is down, a new moderator on Synapse kicks its user. Once it knows that this Synapse, which is its contact
    and the only other server, refuses it, it must acknowledge no message. In the control the room's owner kicks."""
    home, resident = Home().start(), Server("A").start()
    with set_up():
        resident.settle_in(room := home.create(), [home], 60)
        require_alike([resident], room, home.tell(room), 60)
        resident.kill()
        home.do(room, "join", moderator := home.register("moderator"))
        levels = home.in_room(home.token, room, "GET", "state/m.room.power_levels/")
        home.send(room, "m.room.power_levels", levels | {"users": {f"@moderator:{home.name}": 50}}, "")
        home.do(room, "kick", None if CONTROL else moderator, user_id=resident.user)
        home.stop()  # which empties its queue, as a long outage does
        home.start()
        resident.start()
        knows = lambda: (status := join_status(resident, room)).get("refused_by") or status.get("withdrawn")
        require(within(60, knows), "A names no refusal")
    time.sleep(30)
    require(try_send(resident, room, {"body": "hello"}).status != 200, "A acknowledges a message that can reach nobody")


@must_hold
def folder_that_is_put_back_on_default_settings_is_noticed():
    """On default settings, only the data folder is put back to before a ban, while the other resident is down.
    The server must not give a present without the ban. In the control the key lies outside the folder."""
    server, other = Server("A") if CONTROL else on_default_settings(Server("A")), Server("B")
    start_all([server, other])
    troll = f"@troll:{server.name}"
    with set_up():
        other.settle_in(room := server.create(), [server])
        require_alike([server, other], room, server.set_membership(room, troll, "join"))
        server.kill()
        shutil.copytree(server.data, FOLDER / "copy")
        require_alike([server.start(), other], room, server.set_membership(room, troll, "ban"))
        other.kill()
        server.wipe()
        shutil.copytree(FOLDER / "copy", server.data)
        server.launch()
    throughout(25, lambda: require(try_send(server, room, {"body": "spam"}, sender=troll).status != 200,
                                   "A acknowledges a message of the user whose ban it had acknowledged"))


@must_hold
def retry_of_a_message_after_a_crash_is_sent():
    """A replica is killed while it sends a message. Before the retry, a moderator bans a third user and is demoted. The sender
    may still speak, so the retry must make one event, and the ban must stay. In the control nobody is demoted."""
    first, second = pair = replicas("AB")
    start_all(pair)
    moderator, troll = f"@moderator:{first.name}", f"@troll:{first.name}"
    send = lambda: try_send(first, room, {"body": "said once"}, txn_id="t1")
    with set_up():
        room = first.create()
        for user in moderator, troll:
            first.set_membership(room, user, "join")
        first.send(room, "m.room.power_levels", {"users": {moderator: 50}}, state_key="")
        second.pause()
        Background(send)
        time.sleep(1)
        first.kill()
        second.resume()
        first.start().set_membership(room, troll, "ban", sender=moderator)
        if not CONTROL:
            first.send(room, "m.room.power_levels", {"users": {}}, state_key="", sender=moderator)
    require((retry := patiently(30, send)).status == 200, f"the retry gets {retry}")
    first.say(room)
    require(first.membership(room, troll) == "ban" and first.export(room).count(b"said once") == 1, "the ban is undone, or the message doubled")


@must_hold
def one_resident_cannot_give_a_member_s_client_a_false_state():
    """A merge resets the topic of a moderator who has been demoted. The one resident that is no witness says that no entry has
    changed. A member's client that follows /sync must end with the true topic. In the control that resident is honest."""
    room, former = Room(), Hostile()
    with set_up():
        join, _ = former.become_member(room.admin, room.id)
        levels = room.set_levels(users={former.user: 50})
        server = homeserver("M", [room.admin], room.witnesses, links=room.links)
        front = Front(room.links, server, room.others[0])
        (ada := Person(room.let_in(server), "ada")).join(room.id)
        room.settle()
        fork = room.admin.send(room.id, "m.room.topic", {"topic": "true"}, state_key="")
        former.push(room.admin, [former.event(room.id, "m.room.topic", {"topic": "false"}, [fork], [levels, join], state_key="")])
        ada.await_event(room.id, room.set_levels(users={}))
        require(within(10, lambda: ada.sync() and ada.believes(room.id, "m.room.topic") == {"topic": "false"}), "the client lacks a topic")
        front.meddle = lambda endpoint, *_: (200, b'{"entries":[]}') if endpoint == "changes" and not CONTROL else None
        former.push(room.admin, [former.message(room.id, [fork], [levels, join])])
        ada.await_event(room.id, room.admin.say(room.id))
        require(within(20, lambda: ada.ok_in(room.id, "GET", "state/m.room.topic/")["topic"] == "true"), "nothing is reset")

    def check():
        ada.sync()
        require((topic := ada.believes(room.id, "m.room.topic")) == {"topic": "true"}, f"the client has {topic}")
    eventually(15, check)


@must_hold
def loss_beside_many_residents_needs_no_operator():
    """A room has 34 residents, which are all up. One is restored from a backup, and must catch up by itself.
    In the control there are 30."""
    first, *others = servers = [Machine(f"R{number}", threads=1) for number in range(30 if CONTROL else 34)]
    start_all(servers)
    with set_up():
        room = first.create()
        for server in others:
            server.settle_in(room, [first], 60)
        require_alike(servers, room, first.say(room), 60)
        backup = first.backup()
        require_alike(servers, room, first.say(room), 60)
    first.restore(backup)
    first.launch()
    first.require_ready(90)


@must_hold
def restore_on_default_settings_gives_a_room_that_works():
    """A server on default settings loses its data folder, and is restored from a backup. Its user must be able to speak in
    its own room, and a new server to join. In the control the key lies outside the folder."""
    server, newcomer = Operated("A") if CONTROL else on_default_settings(Operated("A")), Server("N")
    start_all([server, newcomer])
    with set_up():
        server.say(room := server.create())
        server.restore(server.backup())
        server.do("accept-loss")
        server.require_ready()
    sent, join = patiently(20, lambda: server.try_to_say(room)), newcomer.join(room, [server], patience=45)
    require(sent.status == 200 and join.reached("verified"), f"a message gets {sent}, and a newcomer's join {join}")


@must_hold
def join_on_notaries_keeps_to_the_limit_of_a_client_s_fetching():
    """A client joins a room of 8,000 events where `client.fetched_events` is 500, and its first chunks take a second each.
    The room's one notary vouches for it. The server must not take the whole history. In the control it does not use notaries."""
    links, owner, contact, filler, turn = Links(), Server("A"), Server("B"), Hostile(), threading.Lock()
    server = homeserver("C", links=links, flags=["--set=client.fetched_events=500", "--set=witnesses.notaries_from_entries=3",
                                                 f"--set=witnesses.use_room_notaries={'false' if CONTROL else 'true'}"])
    pauses = iter([1] * 20)  # in which the limit can be noticed

    def slowly(endpoint, _, forward):
        if endpoint == "packed":
            with turn:
                time.sleep(next(pauses, 0))
        return forward() if endpoint in ("history", "log", "packed", "chunk") else None
    for resident in owner, contact:
        Front(links, server, resident).meddle = slowly
    start_all([owner, contact, server])
    with set_up():
        last, auth = filler.become_member(owner, room := owner.create())
        for start in range(0, 8000, 2000):
            lines = []
            for number in range(start, start + 2000):
                lines.append(canonical(event := filler.event(room, "m.room.message", {}, [last], auth, depth=50 + number)))
                last = event_id(event)
            require(len(owner.post(lines)) == 2000, "the events are refused")
        contact.settle_in(room, [owner])
        require_alike([owner, contact], room, owner.say(room))
        ada = Person(server, "ada")
        time.sleep(3)
    ada.ask("POST", f"join/{escape(room)}", {}, server_name=contact.name)

    def check():
        held = sum(it["resolved"] for it in server.ok("the rooms", f"{API}/rooms").json["rooms"])
        require(held < 8000, f"one user has had the server store {held} events")
    throughout(100, check)


run([upgrade_keeps_the_replicas_of_the_old_variable,
     member_ignores_a_kicked_user_s_redaction,
     member_that_never_saw_a_kick_keeps_the_kicked_user_s_message,
     one_resident_erases_nothing_while_the_witnesses_are_busy,
           one_resident_cannot_have_a_member_erase_the_owner_s_message,
     stuck_resident_s_message_resets_nothing_on_synapse,
     member_hides_an_evading_message_while_its_witnesses_are_busy,
           member_hides_a_message_that_came_before_the_ban_it_evades,
     member_hides_a_message_after_an_unmerged_ban,
     partition_does_not_make_a_true_join_lost,
     backdated_events_do_not_empty_a_member_s_timeline,
     stream_does_not_leave_out_a_room_with_a_loss,
     stream_does_not_leave_out_a_room_after_a_restart,
     new_account_does_not_inherit_a_lost_one_s_rooms,
     liar_cannot_make_the_module_skip_its_check,
     removed_resident_acknowledges_no_message,
     message_resets_nothing_on_a_synapse_that_joined_through_us,
     folder_that_is_put_back_on_default_settings_is_noticed,
     retry_of_a_message_after_a_crash_is_sent,
     one_resident_cannot_give_a_member_s_client_a_false_state,
     loss_beside_many_residents_needs_no_operator,
     restore_on_default_settings_gives_a_room_that_works,
     join_on_notaries_keeps_to_the_limit_of_a_client_s_fetching], seconds=400)
