"""A member's user whose join reaches its timeline before its state."""
import threading

from lib.federation import API, escape, in_room, require_alike
from lib.hostile import Hostile, canonical
from lib.members import Front, Room
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within


@must_hold
def member_lists_the_room_for_a_user_whose_join_is_merged_late():
    """The room gets 200 forward extremities beside a second user's join, while the member is not fed. That is more than a feed has heads. The feed
    brings that join unmerged, and only later a state that has it. In the control the room stays quiet."""
    room, talker, is_held, may_pass = Room(), Hostile(), threading.Event(), threading.Event()
    may_feed = threading.Event()
    may_feed.set()

    def hold_the_join(endpoint, body, _):
        if endpoint == "updates":
            may_feed.wait(60)
        if b"@second:" in body and b'"membership"' in body:
            is_held.set()
            may_pass.wait(60)

    def memberships(user):
        return [it["membership"] for it in member.call(f"{API}/users/{escape(user)}/rooms").json.get("rooms", [])]

    with set_up():
        talker.become_member(room.admin, room.id)
        require_alike(room.residents, room.id, levels := room.set_levels(users_default=0))
        member = room.newcomer()
        second = f"@second:{member.name}"
        for resident in room.residents:
            Front(room.links, member, resident).meddle = hold_the_join
        room.let_in(member)
        require(within(30, lambda: memberships(member.user) == ["join"]), "the first user has no room")
        require_alike(room.residents, room.id, fork := room.admin.say(room.id))
        rules = room.admin.ok("an entry", in_room(room.id, "entry?type=m.room.join_rules&state_key=&inline=false")).json["entry"]
        users = [f"@u{number}:{talker.name}" for number in range(0 if CONTROL else 200)]
        crowd = [talker.event(room.id, "m.room.member", {"membership": "join"}, [fork], [levels, rules], sender=it, state_key=it, depth=100) for it in users]
        request = {"user_id": second, "membership": "join", "txn_id": "once"}
        entry = in_room(room.id, f"entry?type=m.room.member&state_key={escape(second)}&inline=false")
        joining = Background(within, 90, lambda: member.call(in_room(room.id, "membership"), request).status == 200)
        require(is_held.wait(30), "the member does not send the join")
        may_feed.clear()
        room.links.separate([member], room.others)
        may_pass.set()
        require(within(30, lambda: all(it.call(entry).json.get("entry") for it in room.residents)), "the residents lack the join")
        for resident in room.residents if crowd else []:
            resident.ok("posted events", f"{API}/events", b"".join(canonical(it) + b"\n" for it in crowd), 60)
        room.links.heal()
        may_feed.set()
        require(joining.result(), "the join is not acknowledged")
        require(within(120, lambda: member.call(entry).json.get("entry")), "the member's state never has the join")
    require(within(15, lambda: memberships(second) == ["join"]), f"the second user's rooms are {memberships(second)}")


@must_hold
def member_lists_the_room_for_a_user_whose_invite_is_merged_late():
    """The same where another server's user invites a user of the member who has no entry, and the member's state gets that only by the feed."""
    room, talker, may_feed = Room(), Hostile(), threading.Event()
    may_feed.set()

    def memberships(user):
        return [it["membership"] for it in member.call(f"{API}/users/{escape(user)}/rooms").json.get("rooms", [])]

    with set_up():
        talker.become_member(room.admin, room.id)
        require_alike(room.residents, room.id, levels := room.set_levels(users_default=0))
        member = room.newcomer()
        second = f"@second:{member.name}"
        for resident in room.residents:
            Front(room.links, member, resident).meddle = lambda endpoint, *_: endpoint == "feed" and may_feed.wait(60) and None
        room.let_in(member)
        require(within(30, lambda: memberships(member.user) == ["join"]), "the first user has no room")
        require_alike(room.residents, room.id, fork := room.admin.say(room.id))
        entry_of = "entry?type={}&state_key={}&inline=false".format
        rules, own = (room.admin.ok("an entry", in_room(room.id, entry_of(*it))).json["entry"] for it in [("m.room.join_rules", ""), ("m.room.member", escape(talker.user))])
        users = [f"@u{number}:{talker.name}" for number in range(0 if CONTROL else 200)]
        crowd = [talker.event(room.id, "m.room.member", {"membership": "join"}, [fork], [levels, rules], sender=it, state_key=it, depth=100) for it in users]
        invite = talker.event(room.id, "m.room.member", {"membership": "invite"}, [fork], [levels, rules, own], state_key=second, depth=100)
        may_feed.clear()
        room.links.separate([member], room.others)
        for resident in room.residents:
            resident.ok("posted events", f"{API}/events", b"".join(canonical(it) + b"\n" for it in [invite, *crowd]), 60)
        room.links.heal()
        may_feed.set()
        entry = in_room(room.id, entry_of("m.room.member", escape(second)))
        require(within(120, lambda: member.call(entry).json.get("entry")), "the member's state never has the invite")
    require(within(15, lambda: memberships(second) == ["invite"]), f"the second user's rooms are {memberships(second)}")


run([member_lists_the_room_for_a_user_whose_join_is_merged_late, member_lists_the_room_for_a_user_whose_invite_is_merged_late], seconds=300)
