"""Invites that end when they should not, or come back."""
import time

from lib.federation import API, Server, in_room, require_alike, start_all
from lib.members import Room
from lib.scenarios import CONTROL, eventually, require, run, set_up


def inviters(server):
    return [invite["sender"] for invite in server.ok("the invites", f"{API}/invites").json["invites"]]


def member_retries_its_leave():
    """A member's last user leaves and is invited again. In the control the leave is retried before that."""
    room = Room()
    member = room.let_in()
    leave = lambda: member.set_membership(room.id, member.user, "leave", txn_id="1")
    with set_up():
        first = leave()
        eventually(30, lambda: require(member.call(in_room(room.id, "join")).json.get("withdrawn") == "left", "it has not left"))
        eventually(20, lambda: require(room.admin.membership(room.id, member.user) == "leave", "the leave has not come"))
        second = CONTROL and leave()
        room.admin.set_membership(room.id, member.user, "invite")
    second = second or leave()
    time.sleep(2)
    membership = room.admin.membership(room.id, member.user)
    require(second == first and membership == "invite", f"one txn_id makes {len({first, second})} events, and the room has {membership}")


def kicked_invite_comes_back():
    """C invites, A kicks, and A invites. In the control A does not invite."""
    servers = owner, home, other = Server("A"), Server("B"), Server("C")
    start_all(servers)
    with set_up():
        room, guest = owner.create(), f"@guest:{home.name}"
        for server in home, other:
            server.settle_in(room, [owner])
        require_alike(servers, room, other.set_membership(room, guest, "invite"))
        require_alike(servers, room, owner.set_membership(room, guest, "leave"))
        inviters(home)
        if not CONTROL:
            require_alike(servers, room, owner.set_membership(room, guest, "invite"))
    eventually(5, lambda: require(other.user not in inviters(home), "the invite that the kick has ended is listed"))


def banned_invite_outlasts_a_leave():
    """A member shows that a ban has ended an invite, and then leaves. In the control it stays."""
    room = Room()
    member = room.let_in()
    with set_up():
        room.others[0].set_membership(room.id, guest := f"@guest:{member.name}", "invite")
        room.settle()
        room.await_shown(member, room.admin.set_membership(room.id, guest, "ban"))
    eventually(15, lambda: require(not inviters(member), "the invite is listed after the ban"))
    if not CONTROL:
        member.set_membership(room.id, member.user, "leave")
    time.sleep(6)
    require(not inviters(member), "the banned user's invite is listed again")


run([member_retries_its_leave, kicked_invite_comes_back, banned_invite_outlasts_a_leave], seconds=110)
