"""What earlier versions have stored opens whole, and keeps its meaning."""
import time

from lib.clients import Person
from lib.federation import API, escape, in_room, start_all
from lib.hand_made import HandMade
from lib.operating import Operated, Upgraded
from lib.replicas import Gaps
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up

FORMAT_5, FORMAT_6 = "ROOMSTATE_BASE_BIN", "ROOMSTATE_FORMAT_6_BIN"


class Stocked:
    """A server of an earlier version, with most kinds of data. In a control it is of this version from the start."""

    @set_up()
    def __init__(self, earlier):
        self.server, host = server, _ = Upgraded("A", clients=True), Operated("H")
        server.earlier, server.is_upgraded = earlier, CONTROL
        start_all([server, host])
        self.ada = ada = Person(server, "ada")
        self.own, self.joined, self.deleted = ada.create(room_alias_name="lobby"), host.create(), server.create()
        server.settle_in(self.joined, [host])
        server.do("delete-room", self.deleted)
        host.set_membership(host.create("invite"), ada.id, "invite")
        server.do("keys", "appoint", host.name)
        erased, self.retried = ada.say(self.own, "erased words"), server.say(self.joined, txn_id="once")
        (gaps := Gaps(server)).assume(assumed := gaps.post_after_gap())
        (unknown := HandMade()).say("parked")
        self.events = [(self.own, erased), (self.own, ada.redact(self.own, erased)), (self.own, ada.say(self.own)), (self.joined, self.retried),
                       (gaps.room, assumed), (gaps.room, gaps.post_after_gap()), (unknown.place["room_id"], *server.post(unknown.lines[-1:]))]
        self.before = self.answers()
        require([it[0] for it in self.before["states"]] == [200] * 5 + [409] * 2, f"the states are {self.before['states']}")

    def answers(self):
        server, ada = self.server, self.ada
        told = lambda reply, *fields: (reply.status, *(reply.status == 200 and reply.json.get(it) for it in fields))
        return {"events": [told(server.event(*it), "content", "signatures") for it in self.events],
                "states": [told(server.call(in_room(room, f"state/{escape(it)}?assumed=true")), "status", "state_hash") for room, it in self.events],
                "rooms": sorted(server.rooms()),
                "deleted room": server.state(self.deleted).status,
                "account": told(ada.ask("GET", "account/whoami"), "user_id", "device_id"),
                "alias": told(ada.ask("GET", f"directory/room/{escape(f'#lobby:{server.name}')}"), "room_id"),
                "invites": [it["room_id"] for it in server.ok("the invites", f"{API}/invites").json["invites"]],
                "join": told(server.call(in_room(self.joined, "join")), "event_id", "stage"),
                "appointments": [it for it in server.ok("the keys", in_room(self.own, "keys")).body.splitlines() if b'"appointed"' in it]}

    def require_whole(self):
        def check():
            changed = {what: (self.before[what], it) for what, it in self.answers().items() if it != self.before[what]}
            require(not changed, f"before and after the upgrade: {changed}")
        self.server.require_ready()
        eventually(20, check)
        require(self.server.say(self.joined, txn_id="once") == self.retried, "a retry makes a second event")
        self.ada.say(self.own)


def open_folder(earlier):
    server = (stocked := Stocked(earlier)).server
    server.kill()
    server.is_upgraded = True
    server.launch_until_alive()
    stocked.require_whole()
    require(not server.status().get("losses"), f"the upgrade is a loss: {server.status().get('losses')}")


def open_backup(earlier):
    server = (stocked := Stocked(earlier)).server
    backup, server.is_upgraded = server.backup(), True
    server.restore(backup)
    server.do("accept-loss")
    eventually(20, lambda: require(stocked.ada.try_to_log_in().status == 200, "the account is gone"))
    stocked.before["account"] = stocked.answers()["account"]  # a restore logs everybody out
    stocked.require_whole()


@must_hold
def folder_of_format_5_opens_whole():
    """A server of f13052e7 is killed, and this version starts on its folder. All answers must stay the same."""
    open_folder(FORMAT_5)


@must_hold
def folder_of_format_6_opens_whole():
    """The same from 16bdcdfd."""
    open_folder(FORMAT_6)


@must_hold
def backup_of_format_5_opens_whole():
    """This version restores a backup of f13052e7. All answers must stay the same."""
    open_backup(FORMAT_5)


@must_hold
def backup_of_format_6_opens_whole():
    """The same from 16bdcdfd."""
    open_backup(FORMAT_6)


@must_hold
def loss_accepted_before_the_upgrade_revives_no_token():
    """Both replicas of f13052e7 are restored. The first accepts its loss, and is upgraded, before the second starts on this version.
    A token that was logged out after the backup must not work again. In the control the first is upgraded before it accepts."""
    first, second = pair = [Upgraded(label, clients=True) for label in "AB"]
    for server in pair:
        server.name_as("replica", pair)
    start_all(pair)
    with set_up():
        ada = Person(second, "ada")
        ada.say(ada.create())
        time.sleep(3)
        backups = [server.backup() for server in pair]
        ada.ok("POST", "logout", {})
        for server, backup in zip(pair, backups):
            server.kill()
            server.unpack(backup)
        first.is_upgraded = CONTROL
        first.launch_until_alive()
        first.do("accept-loss")
        first.is_upgraded = second.is_upgraded = True
        first.restart()
        second.launch_until_alive()
    second.gets_ready(15)
    second.do("accept-loss")
    second.require_ready()
    require(ada.ask("GET", "account/whoami").status == 401, "a token that was logged out works again")


@must_hold
def first_upgraded_start_without_the_key_s_flag_retires_no_key():
    """A server of f13052e7 is first started on this version by hand, without `--signing-key`. At its next ordinary start it must
    still publish its key alone. In the control that flag is there both times."""
    server = Upgraded("A").start()
    with set_up():
        server.create()
        keys, flags = server.ok("the keys", f"{API}/keys").json, list(server.flags)
        server.stop()
    server.is_upgraded = True
    if not CONTROL:
        del server.flags[(at := flags.index("--signing-key")):at + 2]
    server.launch()
    server.gets_ready(30)
    server.stop()
    server.flags = flags
    require(server.start().ok("the keys", f"{API}/keys").json == keys, "the start has made a new key, and retired the true one")


@must_hold
def disk_lost_before_the_upgrade_still_counts():
    """On f13052e7, bob registers while C is down, and the disks of A and B are lost. B accepts its loss before all are upgraded and A
    is back. Nobody else may get bob's name. In the control B is upgraded first."""
    a, b, c = group = [Upgraded(label, clients=True) for label in "ABC"]
    for server in group:
        server.name_as("replica", group)
    start_all(group)
    with set_up():
        a.say(a.create())
        c.stop()
        c.start().stop()  # so that it has surely heard both disks
        Person(a, "bob")
        a.wipe()
        b.wipe()
        b.is_upgraded = CONTROL
        b.launch_until_alive()
        c.launch_until_alive()
        eventually(30, lambda: require(b.status()["awaited_peers"] == [a.name], "B does not hear C"))
        b.do("accept-loss")
        b.stop()
        c.stop()
        for server in b, c, a:
            server.is_upgraded = True
            server.launch_until_alive()
    a.gets_ready(20)
    require(a.call(f"{API}/backup").status != 200, "a backup without bob's account gets 200")
    require(Person(a, "bob", register=False).try_to_register().status != 200, "a stranger registers as bob")


@must_hold
def intact_replica_refills_one_from_a_backup_of_the_earlier_version():
    """B is backed up, and A's machine is replaced. Then both are upgraded. Later B is restored, and A is restarted meanwhile. A's disk is
    intact, so both must become ready. In the control they run this version throughout."""
    a, b = pair = [Upgraded(label) for label in "AB"]
    for server in pair:
        server.is_upgraded = CONTROL
        server.name_as("replica", pair)
    start_all(pair)
    with set_up():
        a.say(room := a.create())
        time.sleep(2)
        archive = b.backup()
        a.wipe()
        a.start().do("accept-loss")
        for server in pair:
            server.stop()
            server.is_upgraded = True
            server.start()
        a.say(room)
        a.stop()
        b.restore(archive)
        a.launch_until_alive()
    require(a.gets_ready(40) and b.gets_ready(20), f"they are not ready, and the intact A says {a.status().get('losses')}")


run([intact_replica_refills_one_from_a_backup_of_the_earlier_version,
     first_upgraded_start_without_the_key_s_flag_retires_no_key, disk_lost_before_the_upgrade_still_counts,
     folder_of_format_5_opens_whole, folder_of_format_6_opens_whole, backup_of_format_5_opens_whole, backup_of_format_6_opens_whole,
     loss_accepted_before_the_upgrade_revives_no_token])
