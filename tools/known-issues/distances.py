"""One distant branch ends the dummy events before a moderator's ban, although a near crowd is left."""
import shutil

from lib.federation import Server
from lib.hand_made import HandMade
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, throughout

VICTIM = "@victim:x.invalid"


@must_hold
def ban_of_a_moderator_beside_one_distant_branch_and_a_small_crowd_undoes_no_ban():
    """One join that lags by 9,000 entries, and 60 near ones, lack a moderator's ban. The admin bans that moderator. The first ban must
    stay. In the control all 61 are near."""
    with set_up():
        admin, other, made = Server("A"), Hostile(), HandMade()
        moderator = f"@moderator:{admin.name}"
        auth = [made.add("m.room.power_levels", {"users": {admin.user: 100, moderator: 50}}, made.auth, state_key=""), made.rules]
        users = [f"@u{number}:{made.CREATOR}" for number in range(9000)]
        old = [made.add("m.room.member", {"membership": "join"}, auth, sender=user, state_key=user) for user in users][0]
        room = made.write()
        shutil.copytree(room.imported, admin.data)
        admin.start()
        for user in admin.user, moderator:
            admin.set_membership(room.id, user, "join")
        fork, _ = other.become_member(admin, room.id)
        admin.set_membership(room.id, VICTIM, "ban", sender=moderator)
        parents = {f"@u{number}:{other.name}": fork if number or CONTROL else old for number in range(61)}
        joins = [other.event(room.id, "m.room.member", {"membership": "join"}, [parent], auth, sender=user, state_key=user)
                 for user, parent in parents.items()]
        require(other.push(admin, joins, patience=30), "the joins are not taken")
        eventually(30, lambda: [admin.state_hash(room.id, event_id(join)) for join in joins])
        admin.set_membership(room.id, moderator, "ban")
        admin.say(room.id)
    throughout(3, lambda: require(admin.membership(room.id, VICTIM) == "ban", "the first ban is undone"))


run([ban_of_a_moderator_beside_one_distant_branch_and_a_small_crowd_undoes_no_ban], seconds=90)
