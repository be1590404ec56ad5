"""Renewals of a moderator's bans, on a server that then loses its disk."""
import time

from lib.federation import require_alike, start_all
from lib.joins import entry, try_membership, user_of
from lib.members import Front, Room
from lib.replicas import replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


class Removal:
    """A member with a replica kicks a moderator. The residents take the kick, and are too busy for the member's later events."""

    @set_up()
    def __init__(self, bans):
        self.room, self.is_busy = (room := Room()), False
        self.member, _ = pair = replicas("AB")
        for server in pair:
            server.name_as("witness", room.witnesses)
        room.links.attach(*pair)
        for resident in room.residents:
            Front(room.links, self.member, resident).meddle = self.meddle
        start_all(pair)
        room.let_in(self.member)
        moderator, everybody = room.others[0], [*room.residents, self.member]
        require_alike(everybody, room.id, room.set_levels(users={moderator.user: 50, self.member.user: 100}))
        self.victims = [user_of(moderator, f"spammer{number}") for number in range(bans)]
        for victim in self.victims:
            moderator.set_membership(room.id, victim, "ban")
        require_alike(everybody, room.id, moderator.say(room.id))
        time.sleep(1)
        self.is_busy = True
        kick = try_membership(self.member, room.id, moderator.user, "leave", self.member.user)
        require(kick.status == 200, f"the kick gets {kick}")
        self.renewed = kick.json.get("renewed")

    def meddle(self, endpoint, body, _):
        is_refused = self.is_busy and endpoint == "deliver" and b"spammer" in body
        return (429, b'{"errcode":"M_LIMIT_EXCEEDED","error":"busy","retry_after_ms":1000}') if is_refused else None

    def require_renewal_after_a_lost_disk(self):
        with set_up():
            time.sleep(2)
            self.member.kill() if CONTROL else self.member.wipe()
            self.is_busy = False
            self.member.start()
            self.room.await_calm(self.member)
        sender = lambda user: entry(self.room.admin, self.room.id, "m.room.member", user).json["event"]["sender"]
        count = lambda: sum(sender(it) == self.member.user for it in self.victims)
        is_done = within(30, lambda: count() == len(self.victims))
        require(is_done, f"{count()} of {len(self.victims)} bans are sent again, and the kick's answer had `renewed`: {self.renewed}")


@must_hold
def member_finishes_its_renewal_after_a_lost_disk():
    """The answer says that the renewal is unfinished. The member loses its disk, and refills from its replica. All bans must be sent again.
    In the control it only restarts."""
    removal = Removal(20)
    with set_up():
        require(removal.renewed and removal.renewed["unfinished"], f"the answer has {removal.renewed}")
    removal.require_renewal_after_a_lost_disk()


@must_hold
def member_calls_no_renewal_finished_that_nobody_has():
    """The same with two bans, whose renewals both fit into the time of the request."""
    Removal(2).require_renewal_after_a_lost_disk()


run([member_finishes_its_renewal_after_a_lost_disk, member_calls_no_renewal_finished_that_nobody_has])
