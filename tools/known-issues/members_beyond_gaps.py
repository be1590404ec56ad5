"""A member whose witness has crossed a gap."""
import signal
import time

from lib.clients import become_member
from lib.federation import in_room
from lib.gaps import (
    Home,
    await_event,
    await_state,
    cross_by_hand,
    make_gap,
    start_together,
)
from lib.operating import Operated
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within

LEVELS = "m.room.power_levels"


class Scene:
    """Within a gap of the witness and the feeder, a user joins on Synapse, and the room is closed."""

    @set_up()
    def __init__(self, is_closed=True):
        home, witness = self.home, self.witness = Home(), Operated("W")
        feeder, member = self.feeder, self.member = Operated("F", [witness]), Operated("M", [witness], [witness])
        start_together(home, witness, feeder, member)
        room = self.room = witness.create()
        witness.send(room, LEVELS, {"users": {home.user: 100, member.user: 50, f"@moderator:{home.name}": 50}}, state_key="")
        feeder.settle_in(room, [witness])
        become_member(member, room, feeder)
        home.join(room, witness)
        await_state(witness, room, home.tell(room))
        await_event(home, member.say(room))
        token = home.register("newcomer")
        self.kept = make_gap(home, room, [witness, feeder], lambda: (
            home.join(room, witness, token), is_closed and home.send(room, "m.room.join_rules", {"join_rule": "invite"}, "")))

    @set_up()
    def cross(self):
        for server in self.witness, self.feeder:
            cross_by_hand(server, self.room, self.home, self.kept)
        await_event(self.home, self.witness.say(self.room))

    def require_join_to_last(self, replies):
        is_gone = lambda: self.home.tell(self.room) and ("m.room.member", f"@newcomer:{self.home.name}") not in self.home.entries(self.room)
        require(not within(20, is_gone), f"a join is undone on Synapse. The messages got {[it.status for it in replies]}")
        return str([str(it)[:60] for it in replies])


def member_speaks_again_beyond_a_gap():
    """The member's user speaks only once the gap is crossed. In the control the room stays public."""
    scene, replies = Scene(not CONTROL), []
    scene.cross()
    is_taken = within(30, lambda: replies.append(scene.member.try_to_say(scene.room)) or replies[-1].status == 200)
    require(is_taken, f"{len(replies)} messages are refused, with {list(dict.fromkeys(map(str, replies)))}")
    scene.require_join_to_last(replies[-1:])


@must_hold
def member_s_second_message_behind_a_gap_undoes_no_join():
    """The member's user writes two messages, one after the other, which are put off. The gap is then crossed. In the control it writes one."""
    scene = Scene()
    replies = [scene.member.try_to_say(scene.room, str(it)) for it in range(1 if CONTROL else 2)]
    scene.cross()
    return scene.require_join_to_last(replies)


@must_hold
def member_s_messages_at_once_beyond_a_gap_undo_no_join():
    """Once the gap is crossed, the member's users write five messages at once. In the control they write one."""
    scene = Scene()
    scene.cross()
    sends = [Background(scene.member.try_to_say, scene.room, str(it)) for it in range(1 if CONTROL else 5)]
    return scene.require_join_to_last([it.result() for it in sends])


@must_hold
def restarted_member_s_message_behind_a_gap_undoes_no_join():
    """A message is put off, and the member is killed and started. The gap is then crossed. In the control it keeps running."""
    scene = Scene()
    reply = scene.member.try_to_say(scene.room)
    with set_up():
        CONTROL or (scene.member.kill(), scene.member.start())
    scene.cross()
    return scene.require_join_to_last([reply])


@must_hold
def member_s_ban_beyond_a_gap_undoes_no_join():
    """Once the gap is crossed, the member's user bans a stranger. In the control it writes a message."""
    scene = Scene()
    scene.cross()
    ban = {"sender": scene.member.user, "user_id": "@stranger:elsewhere.invalid", "membership": "ban"}
    reply = scene.member.try_to_say(scene.room) if CONTROL else scene.member.call(in_room(scene.room, "membership"), ban)
    return scene.require_join_to_last([reply])


@must_hold
def member_that_becomes_a_resident_beyond_a_gap_speaks_and_undoes_no_join():
    """A message is put off, and stays so. The member's operator names a source, and joins again as a resident.
    Its user must then be heard. In the control it has written nothing before."""
    scene = Scene()
    member, room = scene.member, scene.room
    replies = [] if CONTROL else [member.try_to_say(room)]
    with set_up():
        member.kill()
        member.flags += [f"--set=assume.from={scene.home.name}", "--set=assume.patience_s=2"]
        member.start()
    replies.append(member.join(room, [scene.home], "resident", 60))
    require(within(60, lambda: replies.append(member.try_to_say(room)) or replies[-1].status == 200), f"its user gets {replies[-1]}, {replies[:2]}")
    await_event(scene.home, replies[-1].json["event_id"], 60)
    return scene.require_join_to_last(replies[:2])


@must_hold
def member_s_ban_behind_a_message_beyond_a_gap_undoes_no_join():
    """Once the gap is crossed, the witness pauses for a moment. The member's user writes a message, and bans a stranger. The control has a second message."""
    scene = Scene()
    scene.cross()
    ban = {"sender": scene.member.user, "user_id": "@stranger:elsewhere.invalid", "membership": "ban"}
    scene.witness.process.send_signal(signal.SIGSTOP)
    sends = [Background(scene.member.try_to_say, scene.room)]
    time.sleep(0.5)
    sends.append(Background(lambda: scene.member.try_to_say(scene.room, "more") if CONTROL else scene.member.call(in_room(scene.room, "membership"), ban)))
    time.sleep(2)
    scene.witness.process.send_signal(signal.SIGCONT)
    return scene.require_join_to_last([it.result() for it in sends])


run([member_s_ban_behind_a_message_beyond_a_gap_undoes_no_join, member_speaks_again_beyond_a_gap, member_s_second_message_behind_a_gap_undoes_no_join, member_s_messages_at_once_beyond_a_gap_undo_no_join,
     restarted_member_s_message_behind_a_gap_undoes_no_join, member_s_ban_beyond_a_gap_undoes_no_join,
     member_that_becomes_a_resident_beyond_a_gap_speaks_and_undoes_no_join], seconds=240)
