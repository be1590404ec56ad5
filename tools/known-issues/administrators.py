"""Servers with `assume.administrators` follow each room's own administrator across its gaps, and nobody else."""
import base64
import json
import time
from urllib.parse import unquote

from lib.clients import Person, become_member, homeserver
from lib.federation import Server, escape, in_room
from lib.gaps import (
    Home,
    assumptions,
    await_event,
    await_state,
    basis,
    create,
    entries,
    following_administrators,
    has_state,
    make_gap,
    start_together,
)
from lib.hostile import Hostile, event_id, now_ms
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
from lib.tellers import Teller

MEMBER, LEVELS, TROLL = "m.room.member", "m.room.power_levels", "@troll:example.org"


def follower(label, **options):
    return following_administrators(Server(label, **options))


def sources(server, room, event):
    return server.ok("an assumed state", in_room(room, f"state/{escape(event)}?inline=false&assumed=true")).json.get("sources")


def attestation(witness, room, event):
    reply = Hostile().request(witness, "POST", in_room(room, "join_proof?assumed=true"), {"heads": [event]})
    return base64.b64decode(reply.json.get("attestation", "") + "==") if reply.status == 200 else b""


def require_talks(server, room, home):
    await_event(home, server.say(room, patience=30))
    require(entries(server, room) == home.entries(room), f"{server}'s state differs from Synapse's")


def join_as_administrator(home, owner, room):
    home.join(room, owner)
    within(40, lambda: not home.rows("select 1 from partial_state_rooms"))
    await_event(home, owner.send(room, LEVELS, {"users": {home.user: 100}}, state_key=""))


@must_hold
def witnesses_of_an_old_room_come_to_the_founder_s_state():
    """A small server has joined S's room and vanished with its key, and S has purged. T is a later Synapse, which lacks that member. X joins
    through S and Y through T, while somebody talks. In the control the small server stays."""
    with set_up():
        s, t, gone, witnesses = Home(), Home("T"), Teller(), [follower("X"), follower("Y")]
        start_together(s, t, *witnesses)
        room, gone.valid_until = s.create(), now_ms() + (86_400_000 if CONTROL else 6000)
        require(gone.try_join(s, room)[1].status == 200, "the small server cannot join")
        gone.shown = gone.shown if CONTROL else None
        s.purge(room, [s.tell(room) for _ in range(3)][-1]), s.stop(), s.start()
        CONTROL or time.sleep(max(0, gone.valid_until - now_ms()) / 1000)
        t.join(room, s), require(within(60, lambda: not t.rows("select 1 from partial_state_rooms")), "T does not get the state")
        require(((MEMBER, gone.user) in t.entries(room)) == CONTROL, "T's state is not as planned")
    joins = [Background(it.settle_in, room, [via], 90) for it, via in zip(witnesses, (s, t), strict=True)]
    while any(it.is_alive() for it in joins):
        s.tell(room), time.sleep(0.5)
    [it.result() for it in joins]
    last = s.tell(room)
    for it in witnesses:
        await_state(it, room, last)
        require(entries(it, room) == s.entries(room), f"{it}'s state differs from the founder's")
        require(sources(it, room, last) == [s.name], f"{it} names {sources(it, room, last)} as its sources")
        require(within(20, lambda: s.name.encode() in attestation(it, room, last)), f"{it} does not attest the state on S's word")  # noqa: B023
        require(t.name.encode() not in attestation(it, room, last), f"{it}'s attestation names T")


@must_hold
def residents_follow_the_highest_administrator_whatever_it_runs():
    """A has made the room, and S has an administrator. A, its replicas and X miss a ban and a purge. A follows S, and X follows A. In the
    control they miss nothing."""
    with set_up():
        home, group, x = Home(), [follower(it) for it in "ABC"], follower("X")
        [it.name_as("replica", group) for it in group]
        start_together(home, x, *group)
        x.settle_in(room := create(group[0], notaries=[]), group[:1])
        join_as_administrator(home, group[0], room)
        [await_state(it, room, last) for last in [home.tell(room)] for it in (*group, x)]
        CONTROL or make_gap(home, room, [], lambda: ([it.kill() for it in (*group, x)], home.do(room, "ban", user_id=TROLL)))
        CONTROL or start_together(*group, x)
    last = home.tell(room)
    [await_state(it, room, last, 70) for it in (*group, x)]
    found = [sources(it, room, last) for it in (group[0], x)]
    require(found == ([None, None] if CONTROL else [[home.name], [group[0].name]]), f"A and X name {found} as their sources")
    require_talks(group[0], room, home), require_talks(x, room, home)


@must_hold
def administrator_without_a_copy_is_passed_over():
    """The highest administrator's server is a member, and the next is a Synapse, which purges while X is down. In the control it does not."""
    with set_up():
        home, x = Home(), follower("X")
        start_together(home, x, feeder := Server("F"), member := Server("M", witnesses=[x]))
        x.settle_in(room := home.create("11"), [home])
        feeder.settle_in(room, [home]), await_state(x, room, feeder.say(room)), become_member(member, room, feeder)
        levels = home.in_room(home.token, room, "GET", f"state/{LEVELS}/") | {"users": {member.user: 100, home.user: 90}}
        await_state(x, room, home.send(room, LEVELS, levels, ""))
        CONTROL or make_gap(home, room, [x, feeder])
    await_state(x, room, last := home.tell(room), 70)
    require(sources(x, room, last) == (None if CONTROL else [home.name]), f"X names {sources(x, room, last)} as its sources")


@must_hold
def message_waits_for_the_crossing_of_an_administrator_s_gap():
    """X has joined through Y, so it has not chosen Synapse. It is asked to speak right after it has missed a purge. In the control it misses none."""
    with set_up():
        home, x, y = Home(), following_administrators(Server("X"), patience=8), Server("Y")
        start_together(home, x, y)
        y.settle_in(room := home.create(), [home]), x.settle_in(room, [y])
        await_event(home, x.say(room)), await_state(x, room, home.tell(room)), y.kill()
        CONTROL or make_gap(home, room, [x])
    await_event(home, said := x.say(room, patience=40))
    require(basis(x, room, said) == ("resolved" if CONTROL else "assumed"), "the message was built on parents from before the gap")


@must_hold
def crossing_survives_restarts():
    """A is killed every few seconds around its crossing, and speaks whenever it may. In the control it runs on."""
    with set_up():
        home, server = Home(), follower("A")
        start_together(home, server)
        join_as_administrator(home, server, room := create(server, notaries=[]))
        await_state(server, room, home.tell(room))
        make_gap(home, room, [server], lambda: home.do(room, "ban", user_id=TROLL))
    said, message = [], {"sender": server.user, "type": "m.room.message", "content": {"body": "hello"}}
    for seconds in 1, 2, 2.2, 2.5, 3, 4, 5:
        asking = Background(server.call, in_room(room, "send"), message)
        time.sleep(seconds), CONTROL or (server.kill(), server.start())
        said += [it.json["event_id"] for it in [asking.result()] if it.status == 200]
    await_state(server, room, home.tell(room)), require_talks(server, room, home)
    [await_event(home, it) for it in said]


def require_not_followed(is_followed, server, room, last):
    if is_followed:
        return await_state(server, room, last)
    throughout(10, lambda: require(not has_state(server, room, last) and not assumptions(server, room), "the gap is crossed"))


@must_hold
def room_with_notaries_follows_no_administrator():
    """A plain member has an administrator's Synapse build on a gap. A newcomer's join must still be verified. In the control the room names
    no notaries, and the gap is crossed."""
    with set_up():
        home, owner, witness, other = Home(), follower("A"), follower("X"), Teller()
        start_together(home, owner, witness, newcomer := Server("N", witnesses=[witness]))
        witness.settle_in(room := create(owner, **{"notaries": []} if CONTROL else {}), [owner])
        join_as_administrator(home, owner, room)
        _, auth = other.become_member(owner, room)
        await_event(home, last := owner.say(room))
        require(within(60, lambda: other.mislead(home, room, last, auth, [*home.entries(room).values()], 100)), "Synapse does not take the event")
    require_not_followed(CONTROL, owner, room, home.tell(room))
    require(CONTROL or (join := newcomer.join(room, [owner])).reached("verified"), CONTROL or f"a newcomer's join is {join}")


@must_hold
def room_without_an_administrator_is_not_followed():
    """The founder has left, and its Synapse, which is also X's contact, has only a plain user. In the control the founder stays."""
    with set_up():
        home, x = Home(), follower("X")
        start_together(home, x)
        room, founder, home.token = home.create(), home.token, home.register("plain")
        home.join(room, home), x.settle_in(room, [home])
        CONTROL or home.do(room, "leave", founder)
        await_state(x, room, home.tell(room))
        make_gap(home, room, [x])
    require_not_followed(CONTROL, x, room, home.tell(room))


@must_hold
def contact_is_no_source():
    """A client joins through a plain member's server, which names a parent that nobody has and offers a state. In the control it joins through the founder's."""
    with set_up():
        owner, other, newcomer = Server("A"), Teller(), following_administrators(homeserver("N"))
        start_together(owner, newcomer)
        join, auth = other.become_member(owner, room := create(owner, notaries=[]))
        state, ada, taken = entries(owner, room), Person(newcomer, "ada"), []
        pdus = [owner.ok("an event", in_room(room, f"events/{escape(it)}")).json for it in state.values()]
        template = {"room_id": room, "type": MEMBER, "sender": ada.id, "state_key": ada.id, "content": {"membership": "join"}, "depth": 21,
                    "prev_events": [event_id(other.message(room, [join], auth))], "origin_server_ts": now_ms(),
                    "auth_events": [state[LEVELS, ""], state["m.room.join_rules", ""]]}

        def answer(path, body):
            if "/send_join/" in path:
                taken.append(json.loads(body))
                return {"state": pdus, "auth_chain": [], "servers_in_room": [other.name], "origin": other.name}
            return "/make_leave/" in path and taken and {"room_version": "12", "event": {"prev_events": [event_id(taken[0])]}}
        other.answer, other.answers = answer, {"/make_join/": {"room_version": "12", "event": template}, "/v1/state/": {"pdus": pdus, "auth_chain": []},
                                               "/state_ids/": {"pdu_ids": [*state.values()], "auth_chain_ids": []}}
    Background(lambda: ada.ask("POST", f"join/{escape(room)}", {}, server_name=(owner if CONTROL else other).name))
    is_in = within(30 if CONTROL else 15, lambda: ada.ask_in(room, "GET", f"state/{LEVELS}/").status == 200)
    require(CONTROL or taken, "the contact has taken no join")
    require(bool(is_in) == CONTROL, f"the client is shown the room: {is_in}")


class Administrator:
    """B has made a room, and A is a resident. An administrator's Matrix server builds on a gap, and offers `state` there."""

    @set_up()
    def __init__(self):
        self.owner, self.server, self.other = follower("B"), follower("A"), Teller()
        start_together(self.owner, self.server)
        self.room, self.events = create(self.owner, notaries=[]), []
        self.server.settle_in(self.room, [self.owner])
        join, _ = self.other.become_member(self.owner, self.room)
        self.auth = [self.owner.send(self.room, LEVELS, {"users": {self.other.user: 100}}, state_key=""), join]
        await_state(self.server, self.room, self.auth[0])
        self.state, self.lost = entries(self.server, self.room), [event_id(self.other.message(self.room, self.auth[:1], self.auth))]

    def add_membership(self, user, membership, auth, **fields):
        self.events.append(self.other.event(self.room, MEMBER, {"membership": membership}, self.lost, auth, state_key=user, depth=20, **fields))
        self.state[MEMBER, user] = event_id(self.events[-1])

    def show(self, server):
        tip = self.other.event(self.room, "m.room.message", {}, self.lost, self.auth, depth=21)
        found = lambda path: [it for it in self.events if unquote(path).endswith(f"/event/{event_id(it)}")]
        self.other.answer = lambda path, _: found(path) and {"pdus": found(path)}
        self.other.answers = {"/make_leave/": {"room_version": "12", "event": {"prev_events": [event_id(tip)]}},
                              "/state_ids/": {"pdu_ids": [*self.state.values()], "auth_chain_ids": []}}
        self.other.push(server, [tip])
        return event_id(tip)


@must_hold
def administrator_forges_no_leave():
    """B follows the administrator, who offers a leave in the name of A's user. In the control the state is true."""
    it = Administrator()
    join = it.state[MEMBER, user := it.server.user]
    CONTROL or it.add_membership(user, "leave", [it.auth[0], join], sender=user)
    await_state(it.owner, it.room, it.show(it.owner))
    require(entries(it.owner, it.room)[MEMBER, user] == join, "A's user has left")


@must_hold
def lower_administrator_is_no_source_while_the_highest_is_down():
    """While A is down, B bans the administrator and goes down. That one then shows A a gap. In the control B has left in place of the ban."""
    it = Administrator()
    with set_up():
        if CONTROL:
            await_state(it.server, it.room, it.owner.set_membership(it.room, it.owner.user, "leave"))
        else:
            it.server.kill(), it.owner.set_membership(it.room, it.other.user, "ban"), it.owner.kill(), it.server.start()
    it.add_membership(TROLL, "ban", it.auth)
    require_not_followed(CONTROL, it.server, it.room, it.show(it.server))
    if not CONTROL:
        await_state(it.server, it.room, it.owner.start().say(it.room, patience=20))
        await_state(it.owner, it.room, it.server.say(it.room, patience=20))


run([witnesses_of_an_old_room_come_to_the_founder_s_state, residents_follow_the_highest_administrator_whatever_it_runs,
     administrator_without_a_copy_is_passed_over, message_waits_for_the_crossing_of_an_administrator_s_gap,
     crossing_survives_restarts, room_with_notaries_follows_no_administrator, room_without_an_administrator_is_not_followed, contact_is_no_source,
     administrator_forges_no_leave, lower_administrator_is_no_source_while_the_highest_is_down], seconds=240)
