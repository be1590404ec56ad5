"""Unforced deletions on a member server."""
import signal
import time

from lib.clients import become_member
from lib.federation import require_alike, start_all
from lib.operating import Operated
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


def room_with_a_member():
    witness = Operated("W")
    c, member = Operated("C", [witness]), Operated("M", [witness], [witness])
    start_all([witness, c, member])
    witness.settle_in(room := c.create(), [c])
    become_member(member, room, c)
    require_alike([witness, c], room, c.say(room))
    time.sleep(2)  # for them to meet each other
    return witness, c, member, room


def member_deletes_a_room_that_its_witness_has_left():
    """A member's message is on both residents. Its witness's user leaves. The member's deletion destroys nothing, and must pass.
    In the control that user stays."""
    with set_up():
        witness, c, member, room = room_with_a_member()
        require_alike([witness, c], room, member.say(room))
        CONTROL or witness.set_membership(room, witness.user, "leave")
        time.sleep(1)
    eventually(30, lambda: member.do("delete-room", room))


@must_hold
def member_s_deletion_destroys_no_event_that_waits_on_a_restored_witness():
    """While C is down, five messages of a member are acknowledged. Its witness is put back to a backup, and is up again. The member deletes
    the room, unforced. That must be refused, or C must get them. In the control nothing is deleted."""
    with set_up():
        witness, c, member, room = room_with_a_member()
        backup = witness.backup()
        c.stop()
        events = [member.say(room) for _ in range(5)]
        time.sleep(1)
        witness.kill(), witness.unpack(backup)
        member.process.send_signal(signal.SIGSTOP)
        witness.launch_until_alive(), witness.do("accept-loss")
        time.sleep(1)
        member.process.send_signal(signal.SIGCONT)
    if CONTROL or not member.command("delete-room", room).returncode:
        c.start()
        eventually(25, lambda: require(all(got := [c.event(room, it).status == 200 for it in events]),
                                       f"acknowledged messages are on no server: {got}, {witness.rooms()[room]}"))


def require_former_member_deletes(server, room, residents):
    with set_up():
        require_alike(residents, room, server.say(room))
        server.set_membership(room, server.user, "leave")
        require(within(30, lambda: server.try_to_say(room).status == 403), "it has not left")
        time.sleep(3)  # for its membership to end
    server.do("delete-room", room)


@must_hold
def former_member_deletes_a_room_whose_witness_has_its_events():
    """A member's user talks and leaves. Its deletion destroys nothing, and must pass. The control is the same."""
    with set_up():
        witness, c, member, room = room_with_a_member()
    require_former_member_deletes(member, room, [witness, c])


@must_hold
def former_member_deletes_a_room_whose_notaries_have_its_events():
    """The same for a member without witnesses of its own."""
    with set_up():
        start_all(notaries := [Operated("W"), Operated("X")])
        c = Operated("C", notaries).start()
        member = Operated("M", flags=["--set=witnesses.notaries_from_entries=3"]).start()
        room = c.create()
        for notary in notaries:
            notary.settle_in(room, [c])
        require_alike([*notaries, c], room, c.say(room))
        time.sleep(2)  # for them to meet each other
        become_member(member, room, c)
    require_former_member_deletes(member, room, [*notaries, c])


@must_hold
def suspended_member_s_deletion_destroys_no_event_that_its_witness_has_lost():
    """While C is down, a member's message is acknowledged. Its witness loses that, and the member restarts without witnesses.
    Its deletion must be refused unless it is forced. In the control it is forced at once."""
    with set_up():
        witness, c, member, room = room_with_a_member()
        backup = witness.backup()
        c.stop()
        member.say(room)
        witness.kill(), witness.unpack(backup)
        member.drop_flags("--witness")
        member.restart()
    CONTROL or require(member.command("delete-room", room).returncode, "an acknowledged message is on no server")
    member.do("delete-room", room, "--force")


def last_resident_deletes_a_room_while_two_members_are_down():
    """A room has two residents and two members, which have been shut down. One resident deletes the room, and then the other. No server
    that holds the room is left, so that must pass. In the control both members are up."""
    with set_up():
        witness, c, member, room = room_with_a_member()
        become_member(second := Operated("N", [witness], [witness]).start(), room, c)
        for server in member, second:
            require_alike([witness, c], room, server.say(room))
        time.sleep(1)
        CONTROL or (member.stop(), second.stop())
        c.do("delete-room", room)
    witness.do("delete-room", room)


run([member_deletes_a_room_that_its_witness_has_left, member_s_deletion_destroys_no_event_that_waits_on_a_restored_witness,
     former_member_deletes_a_room_whose_witness_has_its_events, former_member_deletes_a_room_whose_notaries_have_its_events,
     suspended_member_s_deletion_destroys_no_event_that_its_witness_has_lost, last_resident_deletes_a_room_while_two_members_are_down], seconds=240)
