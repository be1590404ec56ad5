"""Unforced deletions by the last servers that have an event."""
import time

from lib.clients import become_member
from lib.federation import require_alike, start_all
from lib.operating import Operated, replicas
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


def require_kept(room, event, deleting, absent):
    if not any(server.command("delete-room", room).returncode for server in deleting):
        absent.start()
        eventually(10, lambda: require(absent.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def deletion_after_a_move_takes_no_silent_server_for_a_holder():
    """While C is down, B acknowledges a message, which A gets. B deletes the room, and is shut down. A is moved as events, and deletes
    the room too. That must be refused, or C must get the message. In the control A only restarts."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        a.settle_in(room := b.create(), [b]), c.settle_in(room, [b])
        require_alike(servers, room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        require_alike([a, b], room, event := b.say(room))
        b.do("delete-room", room), b.stop()
        folder, done = a.export_all()
        a.stop()
        require(CONTROL or done.returncode == a.import_all(folder).returncode == 0, "the move fails")
        a.start()
    require_kept(room, event, [a], c)


@must_hold
def deletions_rest_on_no_replica_without_a_user():
    """While C is down, B acknowledges a message, which A and its replica R get. A, B and R delete the room in turn, unforced.
    One must refuse, or C must get the message. In the control R is first."""
    with set_up():
        a, r = replicas("AR")
        start_all(servers := [a, r, b := Operated("B"), c := Operated("C")])
        b.settle_in(room := a.create(), [a]), c.settle_in(room, [a])
        require_alike(servers, room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        require_alike([a, b, r], room, event := b.say(room))
    require_kept(room, event, [r, a, b] if CONTROL else [a, b, r], c)


def require_member_keeps_its_event(has_left):
    with set_up():
        witness = Operated("W")
        c, member = Operated("C", [witness]), Operated("M", [witness], [witness])
        start_all([witness, c, member])
        witness.settle_in(room := c.create(), [c])
        become_member(member, room, c)
        require_alike([witness, c], room, c.say(room))
        time.sleep(3)  # for them to meet each other
        backup = witness.backup()
        c.stop()
        event = member.say(room)
        has_left and member.set_membership(room, member.user, "leave")
        has_left and require(within(30, lambda: member.try_to_say(room).status == 403), "it has not left")
        has_left and time.sleep(3)  # for its membership to end
        witness.kill(), witness.unpack(backup)
    if CONTROL or not member.command("delete-room", room).returncode:
        start_all([c, witness])
        eventually(40, lambda: require(c.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def member_s_deletion_destroys_no_event_that_its_witness_has_lost():
    """While C is down, a member's message is acknowledged. Its witness is put back to a backup, and is not up yet. The member deletes
    the room, unforced. That must be refused, or C must get the message. In the control nothing is deleted."""
    require_member_keeps_its_event(has_left=False)


@must_hold
def former_member_s_deletion_destroys_no_event_that_its_witness_has_lost():
    """The same after the member's user has left. The control is that of the member that stays."""
    require_member_keeps_its_event(has_left=not CONTROL)


run([
    deletion_after_a_move_takes_no_silent_server_for_a_holder,
    deletions_rest_on_no_replica_without_a_user,
    member_s_deletion_destroys_no_event_that_its_witness_has_lost,
    former_member_s_deletion_destroys_no_event_that_its_witness_has_lost,
], seconds=240)
