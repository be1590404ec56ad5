"""A server that has crossed a gap returns to resolved states by itself, once the missing events and keys have come."""
from lib.clients import Person, become_member, homeserver
from lib.federation import API, Server, escape, in_room
from lib.gaps import (
    Home,
    assumptions,
    await_event,
    await_state,
    basis,
    entries,
    following,
    following_administrators,
    make_gap,
    start_together,
)
from lib.hostile import event_id
from lib.members import Links
from lib.scenarios import (
    CONTROL,
    Background,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    throughout,
    within,
)
from lib.tellers import Teller

LEVELS = "m.room.power_levels"


def await_basis(server, room, event, expected, seconds=60):
    require(within(seconds, lambda: basis(server, room, event) == expected), f"after {seconds} s {server} says {basis(server, room, event)}, and not {expected}")


@set_up()
def open_gap(other, join, home, room, depth=100):
    """A plain member has Synapse build on a gap. Returns the events that it withholds, and Synapse's next one."""
    state, line = home.entries(room), []
    mislead = lambda: line.extend(other.mislead(home, room, home.tell(room), [state[LEVELS, ""], event_id(join)], [*state.values()], depth)) or line
    require(within(60, mislead), "Synapse does not take the event")
    return line, home.tell(room)


@must_hold
def filled_gap_gives_joins_and_members_back():
    """A plain member withholds some events until the witness has crossed the gap. In the control it hands them over at once."""
    with set_up():
        home, other, witness = Home(), Teller(), following_administrators(Server("X"), patience=10 if CONTROL else 2)
        member, newcomer = (Server(it, witnesses=[witness]) for it in "MN")
        start_together(home, witness, member, newcomer, feeder := following_administrators(Server("F"), patience=10 if CONTROL else 2))
        witness.settle_in(room := home.create(), [home]), feeder.settle_in(room, [home])
        join, _ = other.try_join(home, room)
        await_state(witness, room, home.tell(room)), await_state(witness, room, feeder.say(room)), become_member(member, room, feeder)
        line, last = open_gap(other, join, home, room)
        CONTROL or await_basis(witness, room, last, "assumed")
    other.push(witness, line[1:])
    CONTROL or throughout(5, lambda: require(basis(witness, room, last) == "assumed", "the assumption goes while an event is still missing"))
    other.push(witness, line[:1])
    other.push(feeder, line), await_basis(witness, room, last, "resolved"), await_basis(feeder, room, last, "resolved")
    require(not assumptions(witness, room), "an assumption stays")
    require((joined := newcomer.join(room, [feeder], patience=45)).reached("verified"), f"a newcomer's join is {joined}")
    await_event(home, member.say(room, patience=60))


@must_hold
def gaps_that_open_and_close_lose_nothing():
    """Three times, A crosses a gap, bans somebody, and gets the missing events. Its client speaks and syncs throughout. In the control the events come at once."""
    with set_up():
        home, server, other = Home(), following_administrators(homeserver("A"), patience=10 if CONTROL else 2), Teller()
        start_together(home, server)
        (ada := Person(server, "ada")).join(room := home.create(power_level_content_override={"users": {ada.id: 50}}), home)
        join, _ = other.try_join(home, room)
        await_state(server, room, home.tell(room))
    said, stretches, is_over, ada.filter = [], [[]], [], {"room": {"timeline": {"limit": 100}}}

    def sync():
        timeline = ada.sync()["join"].get(room, {}).get("timeline", {})
        ids = [it["event_id"] for it in timeline.get("events", [])]
        stretches.append(ids) if timeline.get("limited") else stretches[-1].extend(ids)
        return ids

    def talk():
        if (reply := ada.try_to_say(room)).status == 200:
            said.append(reply.json["event_id"])
        sync()
        return is_over
    talking = Background(within, 200, talk)
    for turn in range(3):
        line, last = open_gap(other, join, home, room, 1000 * turn + 1000)
        other.push(server, line) if CONTROL else await_basis(server, room, last, "assumed")
        ada.do(room, "ban", f"@troll{turn}:example.org")
        other.push(server, line)
        await_basis(server, room, last, "resolved")
    is_over.append(True), talking.result(), [await_event(home, it) for it in said]
    last = home.tell(room)
    require(within(30, lambda: last in sync()), "/sync does not give the newest event")
    shown = [it["event_id"] for it in ada.timelines[room]]
    require(said and set(said) <= set(shown), f"/sync has missed {len(set(said) - set(shown))} of {len(said)} messages")
    require(all(len(it) == len(set(it)) for it in stretches), "/sync has repeated an event without `limited`")
    require([ada.membership(room, f"@troll{it}:example.org") for it in range(3)] == ["ban"] * 3, "a ban is lifted")
    require(entries(server, room) == home.entries(room), "the states differ")


@must_hold
def purge_that_one_witness_misses_costs_no_seal():
    """X is down while its named source purges, and then crosses the gap while it is cut off from Y, which has everything. In the control it reaches Y."""
    with set_up():
        links, home = Links(), Home()
        x, y = following("X", home, patience=10 if CONTROL else 2), Server("Y")
        links.attach(x, y), start_together(home, x, y)
        x.settle_in(room := home.create(), [home]), y.settle_in(room, [home]), await_state(x, room, y.say(room))
        x.kill()
        CONTROL or links.separate([x], [y])
        make_gap(home, room, [], lambda: await_state(y, room, home.tell(room)))
        await_state(y, room, last := home.tell(room)), x.start()
        CONTROL or await_basis(x, room, last, "assumed")
    links.heal()
    await_basis(x, room, y.say(room), "resolved", 90)


@set_up()
def join_without_a_key():
    """X joins a room in which a small server has spoken, whose key is not to be had. In the control it is."""
    home, small, server = Home(), Teller(), following_administrators(Server("X"))
    start_together(home, server)
    require(small.try_join(home, room := home.create())[1].status == 200, "the small server cannot join")
    home.tell(room)
    small.shown = small.key if CONTROL else None
    server.settle_in(room, [home], 90)
    await_basis(server, room, last := home.tell(room), "resolved" if CONTROL else "assumed")
    return home, small, server, room, last


@must_hold
def short_outage_of_a_small_server_costs_no_seal():
    """The small server comes back."""
    _, small, server, room, last = join_without_a_key()
    small.shown = small.key
    await_basis(server, room, last, "resolved", 120)


@must_hold
def status_advises_the_founder_as_a_notary_which_gives_seals():
    """The operator does as the status says."""
    home, _, server, room, last = join_without_a_key()
    status = execute(program("roomstate"), "status", "--api", f"http://127.0.0.1:{server.api_port}").stdout
    require((f"{home.name} made the room" in status) != CONTROL, f"the status says: {status}")
    server.kill(), server.name_as("notary", [home]), server.start()
    await_basis(server, room, last, "resolved", 90)
    require("advised_notary" not in server.ok("the status", f"{API}/status").json["rooms"][0]["detail"], "the advice stays")
    require(server.call(in_room(room, f"state/{escape(last)}")).json.get("seal"), "the state has no seal")


run([filled_gap_gives_joins_and_members_back, gaps_that_open_and_close_lose_nothing, purge_that_one_witness_misses_costs_no_seal,
     short_outage_of_a_small_server_costs_no_seal, status_advises_the_founder_as_a_notary_which_gives_seals], seconds=300)
