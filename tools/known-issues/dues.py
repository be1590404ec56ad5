"""Requests that use up a merge that is due, so that the ban of a moderator undoes that moderator's ban."""
import time

from lib.federation import Server, in_room
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, eventually, require, run, set_up, throughout

VICTIM = "@victim:x.invalid"


def ban_moderator_after(meanwhile):
    """A moderator bans a user. 1,200 messages later comes one of its own from before that ban. 35 s later, when the merge
    is long due, `meanwhile` happens, and the admin bans the moderator. The first ban must stay."""
    with set_up():
        admin, other = Server("A").start(), Hostile()
        room = admin.create()
        admin.send(room, "m.room.power_levels", {"users": {other.user: 50}}, state_key="")
        join, auth = other.become_member(admin, room)
        ban = other.event(room, "m.room.member", {"membership": "ban"}, [join], auth, state_key=VICTIM)
        require(other.push(admin, [ban]), "the ban is not taken")
        eventually(10, lambda: require(admin.membership(room, VICTIM) == "ban", "the ban does not show"))
        for _ in range(1200):
            last = admin.say(room)
        late = other.message(room, [join], auth)
        require(other.push(admin, [late]), "the message is not taken")
        eventually(30, lambda: admin.state_hash(room, event_id(late)))
        admin.state_hash(room)
        time.sleep(35)
        meanwhile(admin, room, other, last, auth)
        require(admin.membership(room, VICTIM) == "ban", "the first ban is gone too early")
        admin.set_membership(room, other.user, "ban")
    throughout(3, lambda: require(admin.membership(room, VICTIM) == "ban", "the first ban is undone"))


def siblings_use_up_no_merge():
    """25 messages come on the newest event, so all of them descend from the first ban. In the control there are 10."""
    def siblings(admin, room, other, last, auth):
        events = [other.message(room, [last], auth, str(n)) for n in range(10 if CONTROL else 25)]
        require(other.push(admin, events), "the messages are not taken")
        eventually(10, lambda: admin.state_hash(room, event_id(events[-1])))
    ban_moderator_after(siblings)


def refused_message_uses_up_no_merge():
    """A user of the admin's server who is not in the room tries to speak. In the control nobody does."""
    def refused(admin, room, *_):
        body = {"sender": f"@stranger:{admin.name}", "type": "m.room.message", "content": {}}
        require(CONTROL or admin.call(in_room(room, "send"), body).status == 403, "the message is not refused")
    ban_moderator_after(refused)


def template_uses_up_no_merge():
    """A stranger asks for a join template, and does not use it. In the control nobody does."""
    ban_moderator_after(lambda admin, room, *_: CONTROL or Hostile("127.0.0.67").introduce(admin, room))


run([siblings_use_up_no_merge, refused_message_uses_up_no_merge, template_uses_up_no_merge], seconds=120)
