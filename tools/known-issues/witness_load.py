"""What members and other askers cost a witness."""
import collections
import re
import time

from lib.federation import ACCOMPLICE, Server, start_all
from lib.hostile import Hostile, event_id
from lib.marks import ask, question_about
from lib.members import Room
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up

MEMBERS = 12
ROUTES = "marks|marked|events|records|redaction|place|joined|sent|chunks"


def requests_of_members(residents) -> collections.Counter:
    """By route, what the residents have answered beyond the questions of each other's feeds. It waits until none of those is on its way."""

    def read() -> collections.Counter:
        counts = collections.Counter()
        for resident in residents:
            metrics = resident.call("/metrics").body.decode()
            for route, count in re.findall(rf'requests_total{{route="[^"]*/({ROUTES})",.*}} (\d+)', metrics):
                counts[route] += int(count)
            counts["rounds"] += int(re.search(r"feed_questions_total (\d+)", metrics)[1])
        return counts

    last = None
    while (counts := read()) != last:
        last = counts
        time.sleep(0.1)
    counts["marks"] -= counts.pop("rounds")
    return counts


@must_hold
def witnesses_are_not_asked_by_every_member_about_one_event():
    """Twelve members name six witnesses, with a threshold of three. No single event may cost the residents a request for each member,
    and each member must have acted on it. The control sends only an ordinary message."""
    with set_up():
        room, sender = Room("W4 W5 W6 F"), Hostile()
        room.witnesses, room.others = room.residents[:6], room.residents[6:]
        old, auth = sender.become_member(room.admin, room.id)
        for _ in range(3):
            room.settle()
        members = [room.newcomer(["--set=witnesses.threshold=3"]) for _ in range(MEMBERS)]
        start_all(members)
        for member in members:
            room.let_in(member)
        talker = f"@talker:{room.admin.name}"
        room.admin.set_membership(room.id, talker, "join")
        spam, moderator = room.admin.say(room.id, sender=talker), room.others[0]
        levels = room.set_levels(users={moderator.user: 50})
        for server in [moderator, *members]:
            room.await_shown(server, levels)

    def push_on_old_parent() -> str:
        message = sender.message(room.id, [old], auth)
        sender.push(room.admin, [message])
        return event_id(message)

    deeds = {
        "a message": lambda: room.admin.say(room.id),
        "a moderator's redaction": lambda: moderator.send(room.id, "m.room.redaction", {"redacts": spam}),
        "a ban": lambda: room.admin.set_membership(room.id, talker, "ban"),
        "a message on a parent from before the members' joins": push_on_old_parent,
    }
    costs = {}
    for name, deed in list(deeds.items())[: 1 if CONTROL else None]:
        before = requests_of_members(room.residents)
        event = deed()
        for member in members:
            room.await_shown(member, event)
        time.sleep(2)
        after = requests_of_members(room.residents)
        costs[name] = {route: after[route] - before[route] for route in after if after[route] > before[route]}
    require(all(sum(it.values()) < MEMBERS for it in costs.values()), f"{MEMBERS} members ask {costs}")
    return costs


@must_hold
def costly_questions_of_one_server_let_a_join_pass():
    """In a room with large power levels that have often changed, a banned server asks eight times at once for the marks of 512 of
    its messages. A Matrix server that then joins is in long before the last question has ended. In the control the server asks nothing."""
    with set_up():
        server, asker, joiner = Server("A").start(), Hostile(), Hostile(ACCOMPLICE)
        room = server.create()
        join, auth = asker.become_member(server, room)
        messages = [asker.message(room, [join], auth)]
        for _ in range(511):
            messages.append(asker.message(room, [event_id(messages[-1])], auth))
        require(asker.push(server, messages), "an honest message is refused")
        users = {f"@{number}:a.test": 1 for number in range(3700)}
        for number in range(70):
            levels = server.send(room, "m.room.power_levels", {"users": users, "events_default": 1, "kick": number}, state_key="")
        server.set_membership(room, asker.user, "ban")
        question = question_about(server, room, [levels], events=map(event_id, messages))
        require(ask(asker, server, room, question).status == 200, "one such question is not answered")
    askings = [Background(ask, asker, server, room, question) for _ in range(0 if CONTROL else 8)]
    time.sleep(0.3)
    began = time.monotonic()
    joiner.become_member(server, room)
    took = time.monotonic() - began
    statuses = [it.result().status for it in askings]
    lasted = time.monotonic() - began
    require(CONTROL or took < lasted / 2 or took < 1, f"the join takes {took:.1f} s of the {lasted:.1f} s of the questions")
    return f"{took:.1f} s of {lasted:.1f} s, {statuses}"


run(light=[witnesses_are_not_asked_by_every_member_about_one_event], busy=[costly_questions_of_one_server_let_a_join_pass], seconds=240)
