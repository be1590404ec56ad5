"""Four kinds of thing that look like a broken promise, and are none. Each needs evidence in the record, and the report counts its uses.

`test_mixed_judge.py` has each kind, beside the real faults that are most like it.
"""
from .evidence import Evidence
from .record import DUMMY, IN_DOUBT, MEMBER, NEVER, Line

DELIVERY_SECONDS = 5


class Excuses(Evidence):
    def excuse(self, why: str, applies: object) -> bool:
        if applies:
            self.counts[f"(excused: {why})"] += 1
        return bool(applies)

    def joins(self, server: str, room: str) -> list[Line]:
        return [it for it in self.of("member", "join") if (it["server"], it["room"], it.get("change", "join")) == (server, room, "join")]

    # A join that gets 502 may be saved all the same: promise 130.

    def join_failed_but_was_saved(self, user: str, room_id: str) -> bool:
        room, server = self.rooms[room_id], user.split("@")[1]
        joined = {key: room.events[name] for (kind, key), name in room.state.items()
                  if kind == MEMBER and key.endswith(":" + self.servers[server]["name"]) and room.events[name]["item"][3] == "join"}
        if list(joined) != [self.user_id(user)]:
            return False
        made = joined[self.user_id(user)]["at"]
        since = [it for it in self.joins(server, room_id) if it["t1"] >= made]
        has_failed = since and since[0]["t0"] - 0.002 <= made and since[0]["code"] == 502 and all(it["code"] != 200 for it in since)
        claims_nothing = any(it.get("final") and (it["server"], it["room"]) == (server, room_id) and (it["code"] == 404 or it["caught_up"] is False)
                             for it in self.of("present"))
        return self.excuse("a join got 502 and was saved", has_failed and claims_nothing)

    # Servers merge their heads by themselves, also after the clients have stopped.

    def is_late_dummy(self, read: Line, name: str) -> bool:
        event = self.rooms[read["room"]].events[name]
        return self.excuse("a dummy event came during the last reads", event["item"][1] == DUMMY and event["at"] > max(self.end, read["t0"] - DELIVERY_SECONDS))

    def lacks_only_late_dummies(self, present: Line) -> bool:
        room = self.rooms[present["room"]]
        bits = room.past_of(room.heads) & ~room.past_of(present["heads"])
        lacking = [name for name, bit in room.bit.items() if bits & bit]
        return bool(lacking) and all(it in room.events for it in present["heads"]) and all(self.is_late_dummy(present, it) for it in lacking)

    # What has no copies may go with its only disk: promise 10.

    def kept_no_copies(self, server: str, room: str, at: float) -> bool:
        """Whether a resident without replicas has lost what it had then."""
        return (server, room) not in self.memberships and self.lost_disk(server, at, NEVER)

    def event_went_with_its_disk(self, server: str, room: str, name: str | None, true: str | None) -> bool:
        if not name or name in self.rooms[room].events:
            return False
        showings = [line for line, _, items in self.seen if any(it[0] == name for it in items)]
        is_lost = {it["server"] for it in showings} == {server} and all(self.kept_no_copies(server, room, it["t1"]) for it in showings)
        # An entry that was set after the loss should have reached the client.
        set_at = self.rooms[room].events[true]["at"] if true else 0
        is_older = any(it["servers"] == [server] and set_at < it["t0"] for it in self.disks)
        return self.excuse("an event went with its only disk", is_lost and is_older)

    def invite_went_with_its_disk(self, user: str, room_id: str) -> bool:
        room, target = self.rooms[room_id], self.user_id(user)
        invites = [it for it in self.of("member") if (it["room"], it["target"], it["change"]) == (room_id, target, "invite") and it["code"] in (200, *IN_DOUBT) and it["code"] != "down"]
        if not invites or any(room.events[it]["at"] >= invites[-1]["t0"] - 0.002 for it in room.lines[target]):
            return False
        return self.excuse("an invite went with its only disk", self.kept_no_copies(invites[-1]["server"], room_id, invites[-1]["t1"]))

    def content_went_with_its_disk(self, room: str, name: str) -> bool:
        """Under the visibility `joined`, servers that join later get a message without its content."""
        event, home = self.rooms[room].events[name], self.sender(room, name)[1]
        if room not in self.hidden or event["item"][3] or not self.kept_no_copies(home, room, event["at"]):
            return False
        holders = {line["server"] for line, _, items in self.seen if any(it[0] == name and it[3] for it in items)}
        return self.excuse("content went with its only disk", holders <= {home})

    # A wiped server without replicas knows no room until it has joined again: promise 19.

    def forgot_room(self, server: str, knew_at: float, refusal: Line) -> bool:
        wipes = [it["t0"] for it in self.disks if it["servers"] == [server] and it["what"] == "empty" and knew_at <= it["t0"] <= refusal["t1"]]
        if not wipes or self.servers[server]["role"] == "replica" or refusal["code"] not in (403, 404):
            return False
        is_back = any(it["code"] == 200 and max(wipes) < it["t1"] <= refusal["t0"] for it in self.joins(server, refusal["room"]))
        return self.excuse("a wiped server had not joined again", not is_back)

    def forgot_invite(self, invite: str, join: Line) -> bool:
        made, inviter = self.rooms[join["room"]].events[invite]["at"], self.sender(join["room"], invite)[1]
        is_inviter_s = join["code"] == 404 or self.servers[inviter]["name"] in join.get("error", "")
        return self.forgot_room(join["server"], made, join) or is_inviter_s and self.forgot_room(inviter, made, join)

    def contacts_forgot_room(self, join: Line) -> bool:
        """Whether a join got 404, and each contact that the error names was wiped since the room was made."""
        if join["code"] != 404 or join.get("change") != "join":
            return False
        contacts = [label for name, label in self.label_of.items() if name in join["error"]]
        made = min((it["t0"] for it in self.of("create", good=True) if it["room"] == join["room"]), default=NEVER)
        return bool(contacts) and all(self.forgot_room(it, made, join) for it in contacts)
