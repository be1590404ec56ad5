"""A member's removals in a room whose witness has once put an event off."""
import itertools
import time

from lib.clients import become_member
from lib.federation import BUSY, in_room, patiently, require_alike, start_all
from lib.hostile import Hostile, event_id
from lib.operating import Operated
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within

LEVELS = "m.room.power_levels"


@must_hold
def moderator_cannot_dodge_a_member_s_ban():
    """A moderator sends power levels before their parent, while a member's user speaks. The parent comes, and so does the message.
    The moderator then keeps changing the topic, and the member's user, who is an administrator, bans it. In the control the parent comes first."""
    witness, hostile = Operated("W"), Hostile()
    feeder, member = Operated("F", [witness]), Operated("M", [witness], [witness])
    with set_up():
        hostile.agent = "Synapse/1"
        start_all([witness, feeder, member])
        feeder.settle_in(room := witness.create(), [witness])
        become_member(member, room, feeder)
        join, _ = hostile.become_member(witness, room)
        content = {"users": {member.user: 100, hostile.user: 50}}
        auth = [levels := witness.send(room, LEVELS, content, state_key=""), join]
        require_alike([witness], room, member.say(room))
        parent = hostile.message(room, [levels], auth)
        child = hostile.event(room, LEVELS, content | {"invite": 1}, [event_id(parent)], auth, state_key="")
        hostile.push(witness, [parent] * CONTROL + [child])
        saying = Background(lambda: member.try_to_say(room, txn_id="once"))
        time.sleep(15)
        hostile.push(witness, [parent])
        saying.result()
        require(within(40, lambda: member.try_to_say(room, txn_id="once").status == 200), "the message is not taken")
        require_alike([witness], room, last := witness.say(room))
        auth, stop = [event_id(child), join], []

    def change_topics(last):
        for number in itertools.takewhile(lambda _: not stop, itertools.count()):
            topic = hostile.event(room, "m.room.topic", {"topic": str(number)}, [last], auth, state_key="", depth=20 + number)
            last = event_id(topic) if hostile.push(witness, [topic]) else last
    Background(change_topics, last)
    time.sleep(2)
    ban, replies = {"sender": member.user, "user_id": hostile.user, "membership": "ban"}, []
    while len(replies) < 10 and (not replies or replies[-1].status != 200):
        replies.append(member.call(in_room(room, "membership"), ban))
        time.sleep(0.5)
    stop.append(True)
    refused = [it for it in replies if it.status not in (200, *BUSY)]
    require(not refused, f"{len(refused)} of {len(replies)} tries to ban get {refused and refused[0]}")


@must_hold
def member_s_ban_gets_past_its_own_messages_that_are_put_off():
    """A moderator sends power levels whose parent never comes, so two messages of the member's user are put off. That user then
    bans the moderator, and the ban cites them. In the control it has written nothing."""
    witness, hostile = Operated("W"), Hostile()
    feeder, member = Operated("F", [witness]), Operated("M", [witness], [witness])
    with set_up():
        hostile.agent = "Synapse/1"
        start_all([witness, feeder, member])
        feeder.settle_in(room := witness.create(), [witness])
        become_member(member, room, feeder)
        join, _ = hostile.become_member(witness, room)
        content = {"users": {member.user: 100, hostile.user: 50}}
        auth = [levels := witness.send(room, LEVELS, content, state_key=""), join]
        require(within(30, lambda: levels.encode() in member.state(room).body), "the member lacks the power levels")
        parent = hostile.message(room, [levels], auth)
        hostile.push(witness, [hostile.event(room, LEVELS, content | {"invite": 1}, [event_id(parent)], auth, state_key="")])
    for it in [Background(member.try_to_say, room, str(it)) for it in range(0 if CONTROL else 2)]:
        require((reply := it.result()).status in BUSY, f"a message gets {reply}")
    ban = {"sender": member.user, "user_id": hostile.user, "membership": "ban", "txn_id": "ban"}
    require((reply := patiently(15, lambda: member.call(in_room(room, "membership"), ban))).status == 200, f"the ban gets {reply}")


run([moderator_cannot_dodge_a_member_s_ban, member_s_ban_gets_past_its_own_messages_that_are_put_off], seconds=200)
