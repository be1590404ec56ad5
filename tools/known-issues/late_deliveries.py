"""Events that a Synapse drops because it has purged their parents, while a gap or a removal lies between."""
import time

from lib.federation import API, escape, patiently
from lib.gaps import Home, await_event, await_state, make_gap, start_together
from lib.operating import Operated
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


class Scene:
    """A room of A's, which an administrator, a moderator and a troll of Synapse's have joined."""

    @set_up()
    def __init__(self):
        home, server = self.home, self.server = Home(), Operated("A")
        start_together(home, server)
        self.room, self.token = server.create(), home.register("moderator")
        self.troll, self.guest = f"@troll:{home.name}", f"@guest:{server.name}"
        server.send(self.room, LEVELS, {"users": {home.user: 100, f"@moderator:{home.name}": 50}}, state_key="")
        for token in home.token, self.token, home.register("troll"):
            home.join(self.room, server, token)
        await_event(home, server.set_membership(self.room, self.guest, "join"))
        await_state(server, self.room, home.tell(self.room))
        require(within(30, lambda: self.debts() == []), "Synapse has not shown all")

    def debts(self):
        return (self.server.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("undelivered")

    def while_synapse_is_down(self, send):
        self.home.stop()
        sent = send()
        self.server.kill(), self.home.start()
        return sent

    def ban_and_demote(self):
        self.home.do(self.room, "ban", self.token, user_id=self.troll)
        self.home.send(self.room, LEVELS, {"users": {self.home.user: 100}}, "")

    def name_source(self):
        self.server.kill()
        self.server.flags += [f"--set=assume.from={self.home.name}", "--set=assume.patience_s=2"]
        self.server.start()

    def require_alert(self):
        is_raised = lambda: self.server.metric("roomstate_queues_behind_gaps") == 1
        require(within(60, is_raised), f"no alert is raised, and the status has {self.debts()}")
        expected = [{"server": self.home.name, "owed": 2, "given_up": 0, "behind_gap": True}]
        require(self.debts() == expected, f"the status has {self.debts()}")
        warnings = [it for it in self.server.log.read_text().splitlines() if "WARN" in it]
        require(any("assume.from" in it and self.home.name in it for it in warnings), "no warning names the cure")

    def require_membership(self, user, wanted):
        found = self.home.in_room(self.home.token, self.room, "GET", f"state/{MEMBER}/{escape(user)}")["membership"]
        require(found == wanted, f"the membership on Synapse is {found}, and not {wanted}")


@must_hold
def messages_behind_a_gap_stay_owed_and_arrive_once_a_source_is_named():
    """While A is down, Synapse goes on and purges. A's user then speaks twice. In the control there is no gap."""
    scene = Scene()
    CONTROL or make_gap(scene.home, scene.room, [scene.server], lambda: [scene.home.tell(scene.room) for _ in range(5)])
    said = [scene.server.say(scene.room) for _ in range(2)]
    if not CONTROL:
        scene.require_alert()
        scene.server.kill(), scene.server.start()
        scene.require_alert()
        require(not any(map(scene.home.has, said)), "a message was carried across the gap")
        scene.name_source()
    require(within(60, lambda: all(map(scene.home.has, said)) and scene.debts() == []), f"A still owes {scene.debts()}")
    require(scene.server.metric("roomstate_queues_behind_gaps") == 0, "the alert goes on")
    await_state(scene.server, scene.room, scene.home.tell(scene.room))


@must_hold
def message_right_after_a_gap_arrives_if_a_source_was_named_before():
    """A's user speaks as soon as A is back, which is before it has crossed. In the control there is no gap."""
    scene = Scene()
    scene.server.flags.append(f"--set=assume.from={scene.home.name}")
    CONTROL or make_gap(scene.home, scene.room, [scene.server])
    reply = patiently(60, lambda: scene.server.try_to_say(scene.room))
    require(reply.status == 200, f"the message gets {reply}")
    await_event(scene.home, reply.json["event_id"], 60)


@must_hold
def last_leave_behind_a_gap_arrives_once_a_source_is_named():
    """Behind the same gap, both of A's users leave. In the control there is no gap."""
    scene = Scene()
    server, room = scene.server, scene.room
    CONTROL or make_gap(scene.home, room, [server], lambda: [scene.home.tell(room) for _ in range(5)])
    leaves = [server.set_membership(room, it, "leave") for it in (scene.guest, server.user)]
    if not CONTROL:
        scene.require_alert()
        scene.name_source()
    require(within(60, lambda: all(map(scene.home.has, leaves))), f"A still owes {scene.debts()}")
    scene.require_membership(server.user, "leave")


@must_hold
def messages_that_wait_for_a_source_lift_no_ban():
    """A's user speaks twice while Synapse is down. Within a gap a moderator bans a troll and is demoted. Only later is a source named.
    In the control that moderator keeps its power."""
    scene = Scene()
    with set_up():
        said = scene.while_synapse_is_down(lambda: [scene.server.say(scene.room) for _ in range(2)])
        ban = lambda: scene.home.do(scene.room, "ban", scene.token, user_id=scene.troll)
        make_gap(scene.home, scene.room, [scene.server], ban if CONTROL else scene.ban_and_demote)
    scene.require_alert()
    scene.name_source()
    require(within(60, lambda: scene.require_membership(scene.troll, "ban") or all(map(scene.home.has, said))), "the messages do not arrive")
    await_state(scene.server, scene.room, scene.home.tell(scene.room))
    throughout(2, lambda: scene.require_membership(scene.troll, "ban"))


@must_hold
def crossing_lifts_no_ban_for_an_undelivered_name():
    """The same if a plain user of A's has changed its name, and a source is named at once. The name need not arrive."""
    scene = Scene()
    with set_up():
        content = {"membership": "join", "displayname": "Guest"}
        scene.while_synapse_is_down(lambda: scene.server.send(scene.room, MEMBER, content, state_key=scene.guest, sender=scene.guest))
        scene.server.flags += [f"--set=assume.from={scene.home.name}", "--set=assume.patience_s=2"]
        ban = lambda: scene.home.do(scene.room, "ban", scene.token, user_id=scene.troll)
        await_state(scene.server, scene.room, make_gap(scene.home, scene.room, [scene.server], ban if CONTROL else scene.ban_and_demote))
    time.sleep(20)
    scene.home.tell(scene.room)
    scene.require_membership(scene.troll, "ban")


@must_hold
def carrier_undoes_no_kick(speaks_first=False):
    """A's guest changes its name while Synapse is down. While A is down, the guest is kicked, and Synapse goes on and purges, which
    leaves A no gap. In the control nobody is kicked, and the name arrives."""
    scene = Scene()
    home, room = scene.home, scene.room
    with set_up():
        content = {"membership": "join", "displayname": "Guest"}
        rename = lambda: scene.server.send(room, MEMBER, content, state_key=scene.guest, sender=scene.guest)
        _, name = scene.while_synapse_is_down(lambda: (speaks_first and scene.server.say(room), rename()))
        CONTROL or home.do(room, "kick", user_id=scene.guest)
        for number in range(20):
            home.send(room, "org.example.entry", {}, str(number))
        home.purge(room, last := home.tell(room))
        home.stop(), home.start(), scene.server.start()
        await_state(scene.server, room, last)
    has_arrived = within(30, lambda: home.has(name))
    home.tell(room)
    require(has_arrived, "the name does not arrive") if CONTROL else scene.require_membership(scene.guest, "leave")


@must_hold
def carrier_of_an_earlier_message_undoes_no_kick():
    """The same if a harmless message comes before that name."""
    carrier_undoes_no_kick(speaks_first=True)


run([messages_behind_a_gap_stay_owed_and_arrive_once_a_source_is_named, messages_that_wait_for_a_source_lift_no_ban,
     last_leave_behind_a_gap_arrives_once_a_source_is_named, crossing_lifts_no_ban_for_an_undelivered_name,
     message_right_after_a_gap_arrives_if_a_source_was_named_before, carrier_undoes_no_kick,
     carrier_of_an_earlier_message_undoes_no_kick], seconds=240)
