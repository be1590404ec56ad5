"""Members and joins on default settings in #open-harbor, through partitions and heals."""
import time

from lib.federation import escape, in_room, require_alike
from lib.harbor import Harbor, Reader, cut
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)


@set_up()
def post(server, lines, size=200, pause=0.15):
    for start in range(0, len(lines), size):
        part = lines[start:start + size]
        require(within(30, lambda: len(server.post(part)) == len(part)), f"{server} does not take the backlog")  # noqa: B023
        time.sleep(pause)


@must_hold
def heal_s_backlog_comes_once_in_a_short_timeline():
    """A client follows a member while both sides of a partition arrive, at a twentieth of the full size. The backlog is
    longer than the member's timeline. In the control it is not."""
    room = Harbor(0.05, "A B")
    witness, feeder = room.residents
    flags = [f"--set=limits.timeline_events={50_000 if CONTROL else 1000}"]
    member = room.let_in(room.newcomer("M", [witness], 1, flags), [feeder])
    reader, ours = Reader(member, room.id), room.lines("side0")
    post(feeder, room.lines("side1"), 2000, 1)  # opens a gap
    post(feeder, ours[:100], 20, 0.25)  # comes by the feed
    post(feeder, ours[100:] + room.lines("after")[:700], 2000, 0)
    twice = lambda: sum(len(times) > 1 for times in list(reader.seen.values()))
    with set_up():
        require_alike([witness, feeder, member], room.id, patience=90)
        require(within(200, lambda: time.sleep(1) or twice() or room.is_calm(member)), f"the gap stays open: {room.standing(member)}")
    time.sleep(5)
    require(reader.limited or not twice(), f"{twice()} of {len(reader.seen)} events come twice, and no answer says `limited`")


@must_hold
def member_keeps_a_ban_and_its_join_beside_a_lagging_resident():
    """A member on default settings has shown a ban that both notaries hold. A partition then leaves it with a resident
    that has its join and lacks the ban. In the control that resident has the ban."""
    room = Harbor(0.05)
    a, b, c, d = room.residents
    member, victim = room.let_in(room.newcomer("M"), [c, d]), f"@victim:{c.name}"
    with set_up():
        require_alike(room.residents, room.id, c.set_membership(room.id, victim, "join"))
        require(within(30, lambda: d.name in room.join_status(member).get("checked_by", [])), "D does not check the join")
        CONTROL or cut([d], [a, b, c, member])
        a.set_membership(room.id, victim, "ban")
        eventually(30, lambda: require(member.membership(room.id, victim) == "ban", "the member lacks the ban"))
        time.sleep(6)
        require(b.membership(room.id, victim) == "ban", "B lacks the ban")
    cut([d, member], [a, b, c])
    began = time.monotonic()

    def check():
        reply = member.call(in_room(room.id, f"entry?type=m.room.member&state_key={escape(victim)}&inline=false"))
        if reply.status == 200:
            found, status = reply.json["event"]["content"]["membership"], room.join_status(member)
            require(found == "ban", f"after {time.monotonic() - began:.0f} s the banned user has `{found}`, with caught_up "
                    f"{reply.json.get('caught_up')}. The join: {status.get('stage')}, withdrawn {status.get('withdrawn')}")
    throughout(330, check)


if __name__ == "__main__":
    run(light=[heal_s_backlog_comes_once_in_a_short_timeline, member_keeps_a_ban_and_its_join_beside_a_lagging_resident], seconds=600)
