"""A server in `assume.from` lies about the state after a gap, or a plain member misleads it. True entries must survive those checks."""
import time
from urllib.parse import unquote

from lib.federation import in_room
from lib.gaps import (
    Home,
    assumptions,
    await_event,
    await_state,
    entries,
    following,
    has_state,
    make_gap,
    start_together,
    unreachable,
)
from lib.hostile import Hostile, event_id, new_key
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    stated_limit,
    throughout,
    within,
)
from lib.tellers import Teller

MEMBER, LEVELS, TROLL = "m.room.member", "m.room.power_levels", "@troll:example.org"


def try_say(server, room):
    return server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {"body": "hello"}})


def is_whole(home):
    return within(40, lambda: not home.rows("select 1 from partial_state_rooms"))


class Offer:
    """A has made a room, with an administrator on its source and a moderator on a third server. The source builds on a gap, and
    offers `state` there. A scenario changes that, and then calls `show`."""

    @set_up()
    def __init__(self, level=100, is_named=True):
        self.source, self.third = Hostile(), Hostile()
        self.source.agent = self.third.agent = "Synapse/1"
        self.server = following("A", self.source if is_named else self.third).start()
        self.room, self.events = self.server.create(), []
        for it in self.source, self.third:
            it.become_member(self.server, self.room)
        self.server.send(self.room, LEVELS, {"users": {self.source.user: level, self.third.user: 50}}, state_key="")
        self.state = entries(self.server, self.room)
        self.auth = self.auth_of(self.source.user)
        self.lost = [event_id(self.source.message(self.room, self.auth[:1], self.auth))]

    def auth_of(self, *users):
        return [self.state[LEVELS, ""], *(self.state[MEMBER, it] for it in users)]

    def add(self, signer, kind, key, content, auth, **fields):
        """Puts an event from within the gap into the state."""
        self.events.append(signer.event(self.room, kind, content, self.lost, auth, state_key=key, depth=20, **fields))
        self.state[kind, key] = event_id(self.events[-1])
        return self.state[kind, key]

    def show(self):
        tip, self.asked = self.source.event(self.room, "m.room.message", {}, self.lost, self.auth, depth=21), []

        def answer(path, _):
            self.asked.append(path)
            if "/make_leave/" in path:
                return {"room_version": "12", "event": {"prev_events": [event_id(tip)]}}
            if "/state_ids/" in path:
                return {"pdu_ids": [*self.state.values()], "auth_chain_ids": []}
            if "/v1/state/" in path:
                return {"pdus": self.events, "auth_chain": []}
            found = [it for it in self.events if unquote(path).endswith(f"/event/{event_id(it)}")]
            return found and {"pdus": found} or "/send/" in path and {"pdus": {"$taken": {}}}
        self.source.answer = answer
        self.source.push(self.server, [tip])
        return event_id(tip)

    def cross(self):
        """Returns A's present state beyond the gap."""
        await_state(self.server, self.room, self.show())
        return entries(self.server, self.room)

    def require_creator_stays(self):
        key = MEMBER, self.server.user
        join = entries(self.server, self.room)[key]
        require(self.cross().get(key) == join, "the creator's join has gone")
        self.server.say(self.room, patience=20)


@must_hold
def source_removes_no_higher_user():
    """The source leaves out the join of the creator, whom nobody may kick. In the control the state is the true one."""
    offer = Offer()
    CONTROL or offer.state.pop((MEMBER, offer.server.user))
    offer.require_creator_stays()


def ban_the_creator(cites_absent_event):
    offer = Offer()
    user = TROLL if CONTROL else offer.server.user
    cited = offer.auth if CONTROL else offer.auth_of(offer.source.user, user) + offer.lost * cites_absent_event
    ban = offer.add(offer.source, MEMBER, user, {"membership": "ban"}, cited)
    offer.require_creator_stays()
    require((ban in entries(offer.server, offer.room).values()) == CONTROL, "the rules do not decide on the ban")


@must_hold
def source_forges_no_ban():
    """The source signs a ban of the creator, which the rules reject. In the control it bans a stranger."""
    ban_the_creator(False)


@must_hold
def source_bans_no_creator_on_an_absent_auth_event():
    """The same, but the ban also cites an event that nobody has."""
    ban_the_creator(True)


@must_hold
def source_forges_nothing_while_the_room_catches_up():
    """A restarts, and waits for a third server that is down. Meanwhile the source offers power levels in the creator's name. In the control the state is true."""
    offer = Offer()
    server, levels = offer.server, offer.state[LEVELS, ""]
    with set_up():
        offer.third.port = int(offer.third.name.rsplit(":", 1)[1])
        server.kill(), unreachable(offer.third), server.launch()
        require(within(10, lambda: server.call("/health").status == 200), "A does not start")
    forged = {"users": {offer.source.user: 9000}}
    CONTROL or offer.add(offer.source, LEVELS, "", forged, offer.auth_of(server.user), sender=server.user)
    await_state(server, offer.room, offer.show()), server.require_ready(60)
    eventually(5, lambda: require(entries(server, offer.room)[LEVELS, ""] == levels, "A has the forged power levels"))


@must_hold
def source_gains_no_power_by_citing_no_power_levels():
    """The source's user has no power. It signs a ban that cites power levels of its own, which cite none. In the control it has the power."""
    offer = Offer(100 if CONTROL else 0)
    levels, join = offer.auth
    own = offer.add(offer.source, LEVELS, "", {"users": {offer.source.user: 100}}, [join])
    offer.state[LEVELS, ""] = levels
    ban = offer.add(offer.source, MEMBER, TROLL, {"membership": "ban"}, [levels if CONTROL else own, join])
    require((ban in offer.cross().values()) == CONTROL, "the room's power levels do not decide on the ban")


@must_hold
def source_puts_no_older_topic_back():
    """The source names a topic that the creator has replaced. In the control it names the newer one."""
    offer = Offer()
    topics = [offer.server.send(offer.room, "m.room.topic", {"topic": it}, state_key="") for it in ("old", "new")]
    offer.source.answer = lambda path, _: "/send/" in path and {"pdus": {"$taken": {}}}
    offer.state["m.room.topic", ""] = topics[CONTROL]
    require(offer.cross()["m.room.topic", ""] == topics[1], "the older topic is back")


@must_hold
def source_forges_no_ban_under_a_key_that_it_has_made_up():
    """The source signs a ban in the moderator's name, with a key that the moderator's server does not publish. In the control that has signed it."""
    offer = Offer()
    third, key = offer.third, (offer.third.key_id, offer.third.key)
    if not CONTROL:
        third.key_id, third.key = "ed25519:made_up", new_key()
    ban = offer.add(third, MEMBER, TROLL, {"membership": "ban"}, offer.auth_of(third.user))
    third.key_id, third.key = key
    require((ban in offer.cross().values()) == CONTROL, "the signature does not decide on the ban")


@must_hold
def ban_under_a_new_key_of_a_silent_server_is_not_lifted():
    """Within the gap the moderator's server takes a new key, bans a troll, and falls silent for a while. In the control it goes on answering."""
    offer = Offer()
    third = offer.third
    third.key_id, third.key = "ed25519:new", new_key()
    ban = offer.add(third, MEMBER, TROLL, {"membership": "ban"}, offer.auth_of(third.user))
    third.shown = third.key if CONTROL else None
    tip = offer.show()
    require(within(50, lambda: any("/state_ids/" in it for it in offer.asked)), "the source is not asked for its state")
    throughout(5, lambda: require(not has_state(offer.server, offer.room, tip) or ban in entries(offer.server, offer.room).values(), "the ban is left out"))
    third.shown = third.key
    await_state(offer.server, offer.room, tip, 90)
    require(ban in entries(offer.server, offer.room).values(), "the ban is left out")


@must_hold
def crossing_that_waits_for_a_key_names_its_cause_and_cure():
    """Within the gap the moderator's server takes a new key, bans a troll, and vanishes. The refusal of a send and the status must name
    that server and the cures, until it is back. In the control it goes on answering, and nothing is refused."""
    offer = Offer()
    server, room, third = offer.server, offer.room, offer.third
    third.key_id, third.key = "ed25519:new", new_key()
    ban = offer.add(third, MEMBER, TROLL, {"membership": "ban"}, offer.auth_of(third.user))
    third.shown = third.key if CONTROL else None
    tip = offer.show()

    def status():
        return execute(program("roomstate"), "status", "--api", f"http://127.0.0.1:{server.api_port}").stdout

    def require_advice():
        reply = try_say(server, room)
        require(reply.status == 503, f"a message gets {reply}")
        for text in reply.json["error"], status():
            names_all = all(it in text for it in (third.name, ban, "federation.notaries", "roomstate assume state"))
            require(names_all and "`assume.from`" not in text, f"the advice is: {text}")
    with set_up():
        require(within(50, lambda: any("/state_ids/" in it for it in offer.asked)), "the source is not asked for its state")
    CONTROL or eventually(30, require_advice)
    third.shown = third.key
    await_state(server, room, tip, 90), server.say(room, patience=20)
    eventually(20, lambda: require("not crossed" not in status(), f"the advice stays: {status()}"))


@must_hold
def entries_under_a_withheld_key_stop_no_crossing():
    """The third server invites a user and sets the topic, under a key that it never shows to A. The invite must count, since others build on it.
    In the control it uses its known key."""
    offer = Offer()
    third = offer.third
    if not CONTROL:
        third.key_id, third.key, third.shown = "ed25519:new", new_key(), None
    invite = offer.add(third, MEMBER, TROLL, {"membership": "invite"}, [*offer.auth_of(third.user), offer.state["m.room.join_rules", ""]])
    offer.add(third, "m.room.topic", "", {"topic": "new"}, offer.auth_of(third.user))
    require(invite in offer.cross().values(), "the invite is left out")


@must_hold
def ban_by_a_server_that_has_lost_its_key_survives_a_crossing():
    """Within the gap a server joins, is made a moderator, bans a troll, and is set up anew with another key. In the control it keeps its key."""
    offer, late = Offer(), Hostile()
    levels = offer.add(offer.source, LEVELS, "", {"users": {offer.source.user: 100, offer.third.user: 50, late.user: 50}}, offer.auth)
    join = offer.add(late, MEMBER, late.user, {"membership": "join"}, [levels, offer.state["m.room.join_rules", ""]])
    ban = offer.add(late, MEMBER, TROLL, {"membership": "ban"}, [levels, join])
    if not CONTROL:
        late.key_id, late.shown = "ed25519:new", new_key()
    require(ban in offer.cross().values(), "the ban is left out")


@must_hold
def edit_of_redacted_levels_survives_a_crossing():
    """The source's user edits the power levels as Synapse lets it once they are redacted, and drops a notification level above its own.
    In the control it keeps that level."""
    offer = Offer()
    content = {"users": {offer.source.user: 100}, "notifications": {"room": 200}}
    offer.state[LEVELS, ""] = offer.server.send(offer.room, LEVELS, content, state_key="")
    offer.auth = offer.auth_of(offer.source.user)
    edit = offer.add(offer.source, LEVELS, "", content if CONTROL else {"users": content["users"]}, offer.auth)
    require(offer.cross()[LEVELS, ""] == edit, "the new power levels are left out")


@must_hold
def source_that_lacks_a_stranger_s_entries_causes_no_merge():
    """The source lacks a fourth server's join and topic, as Synapse does if that key is lost. Within the gap the moderator bans a troll and is demoted,
    so a merge would lift that ban. In the control it has them."""
    offer = Offer()
    moderator, gone = offer.third, Hostile()
    with set_up():
        offer.state[LEVELS, ""] = offer.server.send(offer.room, LEVELS, {"users": {offer.source.user: 100, moderator.user: 50, gone.user: 50}}, state_key="")
        offer.auth, (join, auth) = offer.auth_of(offer.source.user), gone.become_member(offer.server, offer.room)
        gone.push(offer.server, [topic := gone.event(offer.room, "m.room.topic", {"topic": "old"}, [join], auth, state_key="", depth=10)])
        require(within(10, lambda: event_id(topic) in entries(offer.server, offer.room).values()), "the topic is not taken")
    offer.state |= {(MEMBER, gone.user): join, ("m.room.topic", ""): event_id(topic)} if CONTROL else {}
    ban = offer.add(moderator, MEMBER, TROLL, {"membership": "ban"}, offer.auth_of(moderator.user))
    offer.add(offer.source, LEVELS, "", {"users": {offer.source.user: 100}}, offer.auth)
    require(ban in offer.cross().values(), "the ban is lifted")


@must_hold
def invite_under_earlier_levels_causes_no_merge():
    """Within the gap, a server that lags invites somebody under the power levels before the last, which both allow it. The moderator
    bans a troll and is demoted, so a merge would lift that ban. In the control the invite cites the last ones."""
    offer = Offer()
    moderator, earlier = offer.third, offer.auth_of(offer.third.user)
    with set_up():
        users = {offer.source.user: 100, moderator.user: 50, "@helper:example.org": 1}
        offer.state[LEVELS, ""] = offer.server.send(offer.room, LEVELS, {"users": users}, state_key="")
    offer.auth, auth = offer.auth_of(offer.source.user), offer.auth_of(moderator.user)
    invite = offer.add(moderator, MEMBER, f"@friend:{moderator.name}", {"membership": "invite"}, auth if CONTROL else earlier)
    ban = offer.add(moderator, MEMBER, TROLL, {"membership": "ban"}, auth)
    offer.add(offer.source, LEVELS, "", {"users": {offer.source.user: 100}}, offer.auth)
    require({invite, ban} <= set(offer.cross().values()), "the ban is lifted, or the invite is lost")


@must_hold
def invite_that_only_later_levels_allow_again_causes_no_merge():
    """Our last power levels forbid the moderator to invite, and the source allows it again within the gap. The moderator's server lags,
    and invites under the levels before both. It bans a troll and is demoted. In the control the invite cites the last levels."""
    offer = Offer()
    moderator, earlier = offer.third, offer.auth_of(offer.third.user)
    users = {offer.source.user: 100, moderator.user: 50}
    with set_up():
        offer.state[LEVELS, ""] = offer.server.send(offer.room, LEVELS, {"users": users, "invite": 60}, state_key="")
    offer.auth = offer.auth_of(offer.source.user)
    offer.add(offer.source, LEVELS, "", {"users": users, "invite": 0}, offer.auth)
    offer.auth, auth = offer.auth_of(offer.source.user), offer.auth_of(moderator.user)
    invite = offer.add(moderator, MEMBER, f"@friend:{moderator.name}", {"membership": "invite"}, auth if CONTROL else earlier)
    ban = offer.add(moderator, MEMBER, TROLL, {"membership": "ban"}, auth)
    offer.add(offer.source, LEVELS, "", {"users": {offer.source.user: 100}}, offer.auth)
    require({invite, ban} <= set(offer.cross().values()), "the ban is lifted, or the invite is lost")


@stated_limit
def source_forges_no_leave_of_a_third_server_s_user():
    """The source signs the moderator's own leave. It is believed about such entries, since small servers lose their keys. In the control the state is true."""
    offer = Offer()
    user, join = offer.third.user, offer.state[MEMBER, offer.third.user]
    CONTROL or offer.add(offer.source, MEMBER, user, {"membership": "leave"}, offer.auth_of(user), sender=user)
    require(offer.cross()[MEMBER, user] == join, "the moderator has left")


@must_hold
def plain_member_chooses_no_state():
    """A server without power shows the gap, and A has named another. In the control A has named that one, which is then asked."""
    offer = Offer(0, is_named=CONTROL)
    tip = offer.show()
    has_crossed = within(50 if CONTROL else 12, lambda: has_state(offer.server, offer.room, tip))
    require(has_crossed == any("/state_ids/" in it for it in offer.asked) == CONTROL, f"A has crossed the gap: {has_crossed}")
    offer.server.say(offer.room, patience=20)


@must_hold
def ban_by_a_server_that_is_down_survives_a_crossing():
    """While A is down, a moderator's Synapse joins, bans a troll, and goes down. A never gets its key before it crosses the gap. In the
    control it stays up."""
    with set_up():
        home, moderator = Home(), Home("T")
        start_together(home, moderator, server := following("A", home))
        server.settle_in(room := home.create(), [home])
        home.join(room, home, home.register("troll")), await_state(server, room, home.tell(room))

        def meanwhile():
            server.kill(), moderator.join(room, home), is_whole(moderator)
            levels = home.in_room(home.token, room, "GET", f"state/{LEVELS}/")
            await_event(moderator, home.send(room, LEVELS, levels | {"users": {moderator.user: 50}}, ""))
            moderator.do(room, "ban", user_id=f"@troll:{home.name}"), await_event(home, moderator.tell(room))
            CONTROL or moderator.stop()
        make_gap(home, room, [], meanwhile)
        server.start()
    await_state(server, room, home.tell(room), 100)
    require(entries(server, room) == home.entries(room), "A's state differs from Synapse's")


@must_hold
def plain_member_misleads_no_source_into_a_removal():
    """A plain member has Synapse build on a gap, at which it leaves out a ban and the joins of A's two users. In the control it leaves nothing out."""
    with set_up():
        home, other = Home(), Teller()
        start_together(home, server := following("A", home))
        server.send(room := server.create(), LEVELS, {"users": {home.user: 100}}, state_key="")
        home.join(room, server), await_state(server, room, home.tell(room))
        _, auth = other.become_member(server, room)
        server.set_membership(room, guest := f"@guest:{server.name}", "join")
        home.do(room, "ban", user_id=TROLL)
        await_state(server, room, home.tell(room)), await_event(home, last := server.say(room)), is_whole(home)
        before = entries(server, room)
        state = [it for key, it in before.items() if CONTROL or key[1] not in (server.user, guest, TROLL)]
        require(within(60, lambda: other.mislead(home, room, last, auth, state, 50)), "Synapse does not take the event")
    await_state(server, room, home.tell(room))
    await_event(home, server.say(room, sender=guest, patience=20))
    eventually(10, lambda: require(entries(server, room) == before == home.entries(room), "the state has changed"))


@must_hold
def endless_gaps_silence_nobody():
    """For a minute a plain member has A's source build on one gap after another. A's user tries to speak throughout. In the control there is no gap."""
    with set_up():
        home, other = Home(), Teller()
        start_together(home, server := following("A", home, patience=10))
        server.settle_in(room := home.create(), [home])
        join, reply = other.try_join(home, room)
        require(reply.status == 200, f"the join gets {reply}")
        await_state(server, room, home.tell(room))
        state = home.entries(room)
        auth, end, gaps = [state[LEVELS, ""], event_id(join)], time.monotonic() + 60, []

    def make_gaps():
        while time.monotonic() < end and not CONTROL:
            gaps.append(other.mislead(home, room, home.tell(room), auth, [*state.values()], 100 * len(gaps) + 100))
            home.tell(room), time.sleep(1)
    attack, times, said = Background(make_gaps), [time.monotonic()], []
    while time.monotonic() < end:
        has_crossed = bool(assumptions(server, room))
        if (reply := try_say(server, room)).status == 200:
            times.append(time.monotonic()), said.append(reply.json["event_id"])
        require(reply.status == 200 or not has_crossed, f"after the first crossing a message gets {reply}")
        time.sleep(0.5)
    attack.result()
    longest = max(later - earlier for earlier, later in zip(times, [*times[1:], end]))
    within(60, lambda: all(map(home.has, said)))
    seen = (f"{sum(map(bool, gaps))} gaps, {len(assumptions(server, room))} crossings, {sum(map(home.has, said))} of {len(said)} messages arrived, "
            f"and the longest silence was {longest:.0f} s")
    require(longest < 20 and all(map(home.has, said)), seen)
    return seen


run([source_forges_nothing_while_the_room_catches_up,
     source_removes_no_higher_user, source_forges_no_ban, source_bans_no_creator_on_an_absent_auth_event,
     source_gains_no_power_by_citing_no_power_levels, source_puts_no_older_topic_back, source_forges_no_ban_under_a_key_that_it_has_made_up,
     ban_under_a_new_key_of_a_silent_server_is_not_lifted, entries_under_a_withheld_key_stop_no_crossing,
     crossing_that_waits_for_a_key_names_its_cause_and_cure,
     ban_by_a_server_that_has_lost_its_key_survives_a_crossing, edit_of_redacted_levels_survives_a_crossing,
     source_that_lacks_a_stranger_s_entries_causes_no_merge, invite_under_earlier_levels_causes_no_merge,
     invite_that_only_later_levels_allow_again_causes_no_merge,
     source_forges_no_leave_of_a_third_server_s_user, plain_member_chooses_no_state,
     ban_by_a_server_that_is_down_survives_a_crossing, plain_member_misleads_no_source_into_a_removal, endless_gaps_silence_nobody], seconds=240)
