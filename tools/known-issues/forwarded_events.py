"""A member's events, which only its witness forwards, and which a Synapse drops because it has purged their parents."""
from lib.clients import become_member
from lib.federation import API
from lib.gaps import Home, await_event, await_state, make_gap, start_together
from lib.operating import Operated, replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


class Scene:
    """The witness is the feeder's replica. Synapse has joined through a third resident, which is gone. While Synapse is down, the member's
    user speaks twice. While the residents are down, Synapse goes on and purges. In the control it purges nothing."""

    @set_up()
    def __init__(self, has_user, has_gap):
        home, residents, gateway = Home(), replicas("WF"), Operated("G")
        self.home, (self.witness, self.feeder) = home, residents
        member = Operated("M", [self.witness], [self.witness])
        start_together(home, *residents, gateway, member)
        self.room = room = self.feeder.create()
        self.feeder.send(room, "m.room.power_levels", {"users": {home.user: 100}}, state_key="")
        gateway.settle_in(room, [self.feeder])
        home.join(room, gateway)
        await_state(self.witness, room, home.tell(room))
        if has_user:
            await_event(home, self.let_user_in())
        become_member(member, room, self.feeder)
        gateway.kill()
        await_event(home, member.say(room))
        require(within(30, lambda: self.debts() == []), "Synapse has not shown all")
        home.stop()
        self.said = [member.say(room) for _ in range(2)]
        member.kill(), self.witness.kill(), self.feeder.kill(), home.start()
        if has_gap and not CONTROL:
            make_gap(home, room, residents, lambda: [home.tell(room) for _ in range(5)])
            return
        for number in range(20):
            home.send(room, "org.example.entry", {}, str(number))
        last = home.tell(room)
        CONTROL or home.purge(room, last)
        home.stop(), home.start(), start_together(*residents)
        await_state(self.witness, room, last)

    def let_user_in(self):
        return self.witness.set_membership(self.room, self.witness.user, "join")

    def debts(self):
        return (self.witness.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("undelivered")

    def name_source(self):
        for server in self.witness, self.feeder:
            server.kill()
            server.flags += [f"--set=assume.from={self.home.name},{self.feeder.name}", "--set=assume.patience_s=2"]
            server.start()

    def require_alert(self, reason):
        is_raised = lambda: self.witness.metric("roomstate_queues_behind_gaps") == 1
        require(within(60, is_raised), f"no alert is raised, and the status has {self.debts()}")
        debts = self.debts()
        require([(it["owed"], it["given_up"], it.get(reason)) for it in debts] == [(2, 0, True)], f"the status has {debts}")

    def require_arrival(self):
        has_all = lambda: all(map(self.home.has, self.said)) and self.debts() == []
        require(within(90, has_all), f"the witness still owes {self.debts()}")
        require(self.witness.metric("roomstate_queues_behind_gaps") == 0, "the alert goes on")


@must_hold
def witness_with_a_user_carries_a_member_s_late_events():
    """The purge leaves the witness no gap."""
    Scene(has_user=True, has_gap=False).require_arrival()


@must_hold
def witness_with_a_user_keeps_a_member_s_events_behind_a_gap():
    """They arrive once a source is named."""
    scene = Scene(has_user=True, has_gap=True)
    if not CONTROL:
        scene.require_alert("behind_gap")
        scene.name_source()
    scene.require_arrival()


@must_hold
def witness_without_a_user_keeps_a_member_s_late_events():
    """Synapse does not tell it its forward extremities, so it cannot judge a carrier. They arrive once it has a user."""
    scene = Scene(has_user=False, has_gap=False)
    if not CONTROL:
        scene.require_alert("needs_user")
        scene.let_user_in()
    scene.require_arrival()


@must_hold
def witness_without_a_user_keeps_a_member_s_events_behind_a_gap():
    """They arrive once it has crossed the gap, and has a user."""
    scene = Scene(has_user=False, has_gap=True)
    if not CONTROL:
        scene.require_alert("needs_user")
        scene.name_source()
        await_state(scene.witness, scene.room, scene.home.tell(scene.room), 60)
        scene.let_user_in()
    scene.require_arrival()


run([witness_with_a_user_carries_a_member_s_late_events, witness_with_a_user_keeps_a_member_s_events_behind_a_gap,
     witness_without_a_user_keeps_a_member_s_late_events, witness_without_a_user_keeps_a_member_s_events_behind_a_gap], seconds=300)
