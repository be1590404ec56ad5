"""What goes wrong while the plan of an event is on its way to a replica."""
import queue
import signal
import threading
import time

from lib.federation import Server, in_room, require_alike, start_all
from lib.members import Front, Links
from lib.scenarios import CONTROL, Background, require, run, set_up, within


def levels(admin, room, users):
    entry = admin.ok("an entry", in_room(room, "entry?type=m.room.power_levels&state_key=&inline=false"))
    return entry.json["event"]["content"] | {"users": users}


def is_plan(endpoint, body):
    return endpoint == "changed" and b'"past":[' in body


@set_up()
def start_with_replica(*others):
    """Returns A, its replica, the front between them, and a room."""
    admin, replica, links = Server("A"), Server("R"), Links()
    admin.name_as("replica", [replica])
    replica.name_as("replica", [admin])
    links.attach(admin, replica, *others)
    front = Front(links, admin, replica)
    start_all([admin, replica, *others])
    return admin, replica, front, admin.create()


def planned_demotion_undoes_no_ban_that_was_shown():
    """A demotes B's moderator under a `txn_id`. While each draft is on its way to A's replica, the moderator bans a user, and A shows
    that ban. Every ban that A has shown must stay. In the control only the first three drafts are overtaken."""
    moderator = Server("B")
    admin, _, front, room = start_with_replica(moderator)
    with set_up():
        moderator.settle_in(room, [admin])
        promotion = admin.send(room, "m.room.power_levels", levels(admin, room, {moderator.user: 50}), state_key="")
        require_alike([admin, moderator], room, promotion)
    targets, shown = queue.SimpleQueue(), []
    for number in range(3 if CONTROL else 4):
        targets.put(f"@spammer{number}:{moderator.name}")

    def overtake(endpoint, body, _):
        if is_plan(endpoint, body) and not targets.empty():
            moderator.set_membership(room, user := targets.get(), "ban")
            if within(3, lambda: admin.membership(room, user) == "ban"):
                shown.append(user)
    front.meddle = overtake
    admin.send(room, "m.room.power_levels", levels(admin, room, {}), state_key="", txn_id="demotion")
    undone = [user for user in shown if admin.membership(room, user) != "ban"]
    require(not undone, f"the demotion gets 200, and undoes {len(undone)} of the {len(shown)} bans that A has shown")
    return f"{len(shown)} bans were shown, and stay"


def overtaken_plans_hold_back_no_ban():
    """A's admin bans 12 moderators under a `txn_id` each. While those plans are on their way, each moderator bans a user, and then the
    replica is paused. A ban without a `txn_id` must be in force within 10 seconds. In the control the moderators do nothing."""
    admin, replica, front, room = start_with_replica()
    moderators = [f"@moderator{number}:{admin.name}" for number in range(12)]
    with set_up():
        for user in moderators:
            admin.set_membership(room, user, "join")
        admin.send(room, "m.room.power_levels", levels(admin, room, dict.fromkeys(moderators, 50)), state_key="")
    plans, release = [], threading.Event()

    def hold(endpoint, body, forward):
        if is_plan(endpoint, body) and not release.is_set():
            plans.append(answer := forward())
            release.wait()
            return answer

    def ban(sender, user, **fields):
        body = {"sender": sender, "user_id": user, "membership": "ban"} | fields
        return Background(lambda: admin.call(in_room(room, "membership"), body, timeout=100))
    front.meddle = hold
    with set_up():
        for user in moderators:
            ban(admin.user, user, txn_id=user)
        require(within(3, lambda: len(plans) >= len(moderators)), f"only {len(plans)} plans reach the replica")
        overtaking = [] if CONTROL else [ban(user, user.replace("moderator", "target")) for user in moderators]
        require(all(it.result().status == 200 for it in overtaking), "a moderator's ban is refused")
    replica.process.send_signal(signal.SIGSTOP)
    release.set()
    time.sleep(16)  # for all the plans to find that they were overtaken
    ban(admin.user, spammer := f"@spammer:{admin.name}")
    require(within(10, lambda: admin.membership(room, spammer) == "ban"), "the ban is not in force after 10 s")


run([planned_demotion_undoes_no_ban_that_was_shown, overtaken_plans_hold_back_no_ban])
