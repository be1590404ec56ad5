"""A kick whose client hangs up leaves no trace of its txn_id, so its retry is an unban."""
import time

from lib.federation import Server, in_room, patiently, start_all
from lib.members import Front, Links, Room
from lib.scenarios import CONTROL, require, run, set_up, within


def at_first_plan(front, work):
    def meddle(endpoint, body, forward):
        if endpoint == "changed" and b'"row":{' in body:
            front.meddle = lambda *_: None
            work()
    front.meddle = meddle


def kick_twice(server, admin, front, room, bob):
    """Bob is banned while the plan of his kick is on its way. In the control the kick is not retried."""
    body, replies = {"sender": server.user, "user_id": bob, "membership": "leave", "txn_id": "kick"}, []
    kick = lambda timeout=20: replies.append(server.call(in_room(room, "membership"), body, timeout).status)

    def ban():
        admin.set_membership(room, bob, "ban")
        within(1, lambda: server.membership(room, bob) == "ban")
        time.sleep(1.5)
    at_first_plan(front, ban)
    kick(1)
    time.sleep(3)
    if not CONTROL:
        kick()
    time.sleep(2)
    require(admin.membership(room, bob) == "ban", f"one txn_id gets {replies}, and the ban is lifted")
    return str(replies)


def resident_timeout():
    with set_up():
        admin, replica, links = Server("A"), Server("B"), Links()
        admin.name_as("replica", [replica])
        replica.name_as("replica", [admin])
        links.attach(admin, replica)
        front = Front(links, admin, replica)
        start_all([admin, replica])
        admin.set_membership(room := admin.create(), bob := f"@bob:{admin.name}", "join")
    return kick_twice(admin, admin, front, room, bob)


def member_timeout():
    with set_up():
        room = Room()
        member, replica = room.newcomer(), Server("R", [room.admin], room.witnesses)
        room.links.attach(replica)
        member.name_as("replica", [replica])
        replica.name_as("replica", [member])
        front = Front(room.links, member, replica)
        start_all([member, replica])
        room.let_in(member)
        room.admin.set_membership(room.id, bob := f"@bob:{room.admin.name}", "join")
        room.await_shown(member, room.set_levels(users={member.user: 60}))
        room.await_calm(member)
    return kick_twice(member, room.admin, front, room.id, bob)


run([resident_timeout, member_timeout], seconds=110)
