"""Things that look like a broken promise, and are none. Each needs evidence in the record, and the report counts its uses.

`test_mixed_judge.py` has each kind, beside the real faults that are most like it.
"""
from typing import Any

from .evidence import Evidence
from .record import (
    DUMMY,
    IN_DOUBT,
    MEMBER,
    MESSAGE,
    NEVER,
    NOTE,
    REDACTION,
    REGISTER,
    Line,
)

DELIVERY_SECONDS = 5


def asks_for(request: Line, item: list[Any]) -> bool:
    """Whether a write can have made this event, whose content may be gone."""
    _, kind, key, value = item
    match request["kind"]:
        case "member" | "victim" if request["change"] != "send":
            return (kind, key) == (MEMBER, request["target"])
        case "levels":
            return kind == "m.room.power_levels"
        case "put":
            return (kind, key) == (REGISTER, request["key"]) and value in (request["n"], None)
        case "note":
            return kind == NOTE and value in (request["text"], None)
        case "redact":
            return kind == REDACTION and value in (request["target"], None)
        case _:
            return kind == MESSAGE and value in (f"words-{request['txn']}.", None)


class Excuses(Evidence):
    def excuse(self, why: str, applies: object) -> bool:
        if applies:
            self.counts[f"(excused: {why})"] += 1
        return bool(applies)

    def joins(self, server: str, room: str) -> list[Line]:
        return [it for it in self.of("member", "join") if (it["server"], it["room"], it.get("change", "join")) == (server, room, "join")]

    # A join by the local API may be saved if it gets no answer, or a 502 that lists it as `maybe_saved`: promise 130. Its caller must ask again.
    # A Matrix client's has no excuse, since its server promises it the room with a later sync.

    def join_failed_but_was_saved(self, user: str, room_id: str) -> bool:
        room, server = self.rooms[room_id], user.split("@")[1]
        joined = {key: name for (kind, key), name in room.state.items()
                  if kind == MEMBER and key.endswith(":" + self.servers[server]["name"]) and room.events[name]["item"][3] == "join"}
        if list(joined) != [self.user_id(user)]:
            return False
        made = room.events[join := joined[self.user_id(user)]]["at"]
        since = [it for it in self.joins(server, room_id) if it["t1"] >= made]
        has_failed = (since and since[0]["t0"] - 0.002 <= made and all(it["code"] != 200 for it in since)
                      and all("status" in it for it in since if it["code"] in (502, "silent"))
                      and (since[0]["code"] == "silent" or since[0]["code"] == 502 and join in (since[0]["status"].get("maybe_saved") or ())))
        claims_nothing = any(it.get("final") and (it["server"], it["room"]) == (server, room_id) and (it["code"] == 404 or it["caught_up"] is False)
                             for it in self.of("present"))
        return self.excuse("a failed join of the local API was saved", has_failed and claims_nothing)

    # State resolution orders two ordinary changes of one entry by their timestamps, even if one descends from the other. So a change that is
    # made after a clock was set back can lose, in any merge, to the one that it had replaced. Synapse's states are the same: promise 8.

    def outdates(self, room: str, earlier: str | None, later: str | None) -> bool:
        events = self.rooms[room].events
        return earlier in events and later in events and events[earlier]["at"] < events[later]["at"] and events[earlier]["ts"] >= events[later]["ts"]

    def write_lost_to_a_later_timestamp(self, room: str, shown: str | None, wanted: str) -> bool:
        return self.excuse("a change lost to an earlier one with a later timestamp", self.outdates(room, shown, wanted))

    def membership_may_be_back(self, room_id: str, user: str, at: float, *memberships: str) -> bool:
        """Whether the user's last membership at that time has an earlier timestamp than one of these, which came before it."""
        room = self.rooms[room_id]
        last = max((it for it in room.lines[user] if room.events[it]["at"] <= at), key=lambda it: room.events[it]["at"], default=None)
        return self.excuse("a change lost to an earlier one with a later timestamp", last and room.events[last]["item"][3] != "ban" and any(
            room.events[it]["item"][3] in memberships and self.outdates(room_id, it, last) for it in room.lines[user]))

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

    def showings(self, name: str) -> list[Line]:
        return [line for line, _, items in self.seen if any(it[0] == name for it in items)]

    def writes(self, room: str) -> list[Line]:
        return [it for it in self.of("send", "redact", "put", "member", "levels", "note", "victim") if it["room"] == room]

    def was_never_copied(self, room: str, name: str) -> bool:
        """Whether a replica alone has shown an event that nobody acknowledged, and has then lost its disk. It has refused that event for
        want of copies or never answered, or a member has, which has lost its disk too."""
        showings, requests = self.showings(name), self.writes(room)
        server, first = showings[0]["server"], min(it["t1"] for it in showings)
        copies = [it for _, _, items in self.seen for it in items if it[0] == name]
        unanswered = [it for it in requests if it["code"] in (429, 503) and name in it["error"]
                      or it["code"] == "silent" and it["t0"] <= first and all(asks_for(it, copy) for copy in copies)]
        is_in_doubt = any(it["code"] == 429 or it["code"] == "silent" and first <= it["t1"] if it["server"] == server
                          else (it["server"], room) in self.memberships and self.lost_disk(it["server"], it["t0"], NEVER) for it in unanswered)
        is_acknowledged = any(it["code"] == 200 and it.get("event") == name for it in requests)
        return (is_in_doubt and not is_acknowledged and name not in self.rooms[room].events and self.servers[server]["role"] == "replica"
                and all(it["server"] == server and self.lost_disk(server, it["t1"], NEVER, replicas=True) for it in showings))

    def read_under_an_uncopied_join(self, read: Line, room: str) -> bool:
        own = [MEMBER, self.user_id(read["user"]), "join"]
        joins = [it[0] for line, where, items in self.seen if (line.get("user"), where) == (read["user"], room) and line["t0"] <= read["t0"]
                 and not self.lost_disk(read["server"], line["t1"], read["t1"], replicas=True) for it in items if it[1:] == own]
        return self.excuse("a join went with its only disk", any(self.was_never_copied(room, it) for it in joins))

    def answer_went_with_its_disk(self, user: str, room_id: str) -> bool:
        """Whether the user's server was put back to when an invite stood, and the inviter's, which alone could say more, was wiped."""
        room, server = self.rooms[room_id], user.split("@")[1]
        copied = max((it["copied"] for it in self.disks if it["servers"] == [server] and self.servers[server]["role"] != "replica"), default=0)
        last = max((it for it in room.lines[self.user_id(user)] if room.events[it]["at"] <= copied), key=lambda it: room.events[it]["at"], default=None)
        if not last or room.events[last]["item"][3] != "invite":
            return False
        inviter = self.sender(room_id, last)[1]
        knows_nothing = any(it.get("final") and (it["server"], it["room"], it["code"]) == (inviter, room_id, 404) for it in self.of("present"))
        return self.excuse("an invite's end went with two disks", knows_nothing and self.lost_disk(inviter, room.events[last]["at"], NEVER))

    def invite_was_lost_here(self, join: Line) -> bool:
        """Whether a join got 404 for want of a contact, since the invite went with the only disk, and its client has had no sync since."""
        if join["code"] != 404 or join.get("change") != "join" or "no server is known" not in join["error"]:
            return False
        syncs = [it for it in self.of("sync", good=True) if it["user"] == join["user"] and it["t1"] <= join["t0"]]
        news = [it for it in syncs if join["room"] in it["rooms"]][-1:]
        is_lost = news and news[0]["rooms"][join["room"]]["section"] == "invite" and self.servers[join["server"]]["role"] != "replica" and any(
            it["servers"] == [join["server"]] and it["copied"] <= news[0]["t1"] and syncs[-1]["t0"] <= it["t0"] <= join["t0"] for it in self.disks)
        return self.excuse("an invite went with the invited server's only disk", is_lost)

    def event_went_with_its_disk(self, server: str, room: str, name: str | None, true: str | None) -> bool:
        if not name or name in self.rooms[room].events:
            return False
        showings = self.showings(name)
        is_lost = all(self.kept_no_copies(it["server"], room, it["t1"]) for it in showings) or self.was_never_copied(room, name)
        # An entry that was set after the loss should have reached the client.
        set_at = self.rooms[room].events[true]["at"] if true else 0
        is_older = any(it["servers"] == [server] and set_at < it["t0"] for it in self.disks)
        return self.excuse("an event went with its only disk", is_lost and is_older)

    def lacks_only_its_uncopied(self, present: Line, before: Line, bits: int) -> bool:
        """Whether a wiped resident without replicas lacks just its own events, which no other server had shown by then."""
        server, room_id, room = present["server"], present["room"], self.rooms[present["room"]]
        was_wiped = self.servers[server]["role"] != "replica" and any(
            it["servers"] == [server] and it["what"] == "empty" and before["t0"] <= it["t0"] <= present["t0"] for it in self.disks)
        return self.excuse("a wiped server lacked its uncopied events", was_wiped and all(
            self.sender(room_id, name)[1] == server and all(it["server"] == server or it["t1"] > present["t1"] for it in self.showings(name))
            for name, bit in room.bit.items() if bits & bit))

    def lacks_only_the_unacknowledged(self, present: Line, before: Line, bits: int) -> bool:
        """Whether a replica lost its disk while it was cut off from the others, and lacks just events that no other server had shown or
        acknowledged by then."""
        server, room = present["server"], present["room"]
        others = {label for label, it in self.servers.items() if it["role"] == "replica"} - {server}
        cuts = [it for it in self.of("fault") if it["what"] == "cut" and any(server in it[a] and others <= set(it[b]) for a, b in (("servers", "others"), ("others", "servers")))]
        losses = [it for it in self.disks if it["servers"] == [server] and before["t0"] <= it["t0"] <= present["t0"]]

        def was_only_here(name: str) -> bool:
            made = self.rooms[room].events[name]["at"]
            known = [it for it in self.showings(name) if it["server"] != server] + [it for it in self.writes(room) if it["code"] == 200 and it.get("event") == name]
            return all(it["t1"] > present["t1"] for it in known) and any(cut["t0"] <= made and it["copied"] <= made and it["t0"] <= cut["t1"] for cut in cuts for it in losses)
        return self.excuse("a replica lost what it alone had", all(was_only_here(name) for name, bit in self.rooms[room].bit.items() if bits & bit))

    def is_only_on_passers_by(self, server: str, room_id: str, name: str | None) -> bool:
        """Whether a server without replicas was put back to before an event without copies, and all that hold it whole had no user in the room
        at that time, nor at the loss, and have none now. It cannot know of them."""
        room = self.rooms[room_id]
        if name is None or name not in room.events:
            return False
        made, home = room.events[name]["at"], self.sender(room_id, name)[1]
        if "replica" in (self.servers[server]["role"], self.servers[home]["role"]):
            return False
        holders = {it["server"] for it in self.of("export", good=True) if it["room"] == room_id
                   and any(row[0] == name and (row[3] or row[1] != MESSAGE) for row in it["items"])}

        def has_user(holder: str, at: float) -> bool:
            lines = [[room.events[it] for it in names if room.events[it]["at"] <= at] for user, names in room.lines.items() if user.endswith(":" + self.servers[holder]["name"])]
            return any(max(line, key=lambda it: it["at"])["item"][3] == "join" for line in lines if line)

        def was_known(holder: str, loss: Line) -> bool:
            return has_user(holder, loss["copied"]) or all(has_user(holder, loss["t0"] - ago) for ago in (0, DELIVERY_SECONDS)) or has_user(holder, NEVER)

        def came_or_could_not(loss: Line) -> bool:
            return loss["t0"] < made + DELIVERY_SECONDS or any(it["server"] == server and it["t0"] <= loss["t0"] for it in self.showings(name)) or any(
                {server, home} & {*it["servers"], *it.get("others", ())} and it["t0"] < made + DELIVERY_SECONDS and made <= it["t1"] for it in self.of("fault"))
        return self.excuse("only passers-by had what went with a disk", holders and any(
            it["servers"] == [server] and it["what"] == "old" and it["copied"] <= made <= it["t0"]
            and came_or_could_not(it) and not any(was_known(holder, it) for holder in holders) for it in self.disks))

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
        showings = [line for line, _, items in self.seen if any(it[0] == name and it[3] for it in items)]
        holders = {home, *(it["server"] for it in showings)}
        losses = [it for it in self.disks if it["servers"][0] in holders and it["copied"] <= event["at"] + 1 and event["at"] <= it["t1"]]
        # One that was put back has to catch up from another that still has it: promise 16.
        could_catch_up = any(loss["what"] == "old" and it["server"] not in loss["servers"] and it["t1"] <= loss["t0"]
                             and not self.lost_disk(it["server"], it["t1"], loss["t1"] + DELIVERY_SECONDS) for loss in losses for it in showings)
        return self.excuse("content went with its only disk", not could_catch_up and all(
            it["server"] == home or self.kept_no_copies(it["server"], room, it["t1"]) for it in showings))

    # A wiped server without replicas knows no room until it has joined again: promise 19. Until its loss is accepted, it must say that it cannot tell: promise 99.

    def forgot_room(self, server: str, knew_at: float, refusal: Line) -> bool:
        wipes = [it["t0"] for it in self.disks if it["servers"] == [server] and it["what"] == "empty" and knew_at <= it["t0"] and it["accepted"] <= refusal["t1"]]
        if not wipes or self.servers[server]["role"] == "replica" or refusal["code"] not in (403, 404) or self.is_in_open_loss(server, refusal):
            return False
        is_back = any(it["code"] == 200 and max(wipes) < it["t1"] <= refusal["t0"] for it in self.joins(server, refusal["room"]))
        return self.excuse("a wiped server had not joined again", not is_back)

    def forgot_invite(self, invite: str, join: Line) -> bool:
        made, inviter = self.rooms[join["room"]].events[invite]["at"], self.sender(join["room"], invite)[1]
        is_inviter_s = join["code"] == 404 or self.servers[inviter]["name"] in join.get("error", "")
        return self.forgot_room(join["server"], made, join) or is_inviter_s and self.forgot_room(inviter, made, join)

    def contacts_forgot_room(self, join: Line) -> bool:
        """Whether a join got 404, and each contact that the error names was wiped since the room was made, or put back to before that."""
        if join["code"] != 404 or join.get("change") != "join":
            return False
        contacts = [label for name, label in self.label_of.items() if f"{name}: " in join["error"]]
        made = min((it["t0"] for it in self.of("create", good=True) if it["room"] == join["room"]), default=NEVER)
        return bool(contacts) and all(self.forgot_room(it, made, join) or self.gave_room_up(it, made, join) for it in contacts)

    def gave_room_up(self, server: str, made: float, refusal: Line) -> bool:
        """Until its loss is accepted, such a server must say that it cannot tell."""
        is_given_up = any(it["servers"] == [server] and it["what"] == "old" and it["copied"] <= made <= it["t0"] and it["accepted"] <= refusal["t1"] for it in self.disks)
        return self.excuse("a restored server had given a room up", is_given_up and self.servers[server]["role"] != "replica"
                           and refusal["room"] not in self.setup["rooms"])

    # A client's list of invites lags until its next sync, and a join without `via` has only the invite to go by.

    def invite_was_declined(self, join: Line) -> bool:
        if join["code"] != 404 or join.get("change") != "join" or "no server is known" not in join["error"]:
            return False
        changes = [it for it in self.of("member") if (it["room"], it["target"]) == (join["room"], join["target"]) and it["t0"] <= join["t1"]]
        declines = [it for it in changes if (it["user"], it["change"], it["code"]) == (join["user"], "leave", 200) and it["t1"] <= join["t0"]]
        is_over = declines and not any(it["code"] == 200 and it["change"] in ("invite", "join") and declines[-1]["t1"] <= it["t0"] and it["t1"] <= join["t0"] for it in changes)
        return self.excuse("a join followed its user's own decline", is_over)

    # A member's witnesses can refuse an event that another resident has taken. That refusal names it: promise 93.

    def has_been_member(self, server: str, room: str) -> bool:
        """Nobody reads a visitor's timeline, which alone shows a membership."""
        return (server, room) in self.memberships or server[0] == "V" and self.servers[server]["role"] in ("member", "default")

    def refusal_names_its_event(self, refusal: Line, kept: set[str]) -> bool:
        is_members = self.has_been_member(refusal["server"], refusal["room"])
        return self.excuse("a member's refusal named its event", is_members and refusal["code"] == 403 and kept == {refusal["event"]})

    # Promise 45 asks for order only of an answer that does not say `limited`. A member gives a redaction late if it had to wait for its
    # witnesses, and early if its target lay in a gap.

    def is_late_beside_a_redaction(self, sync: Line, room: str, late: list[Any]) -> bool:
        answer, (name, kind, _, value) = sync["rooms"][room], late
        is_erased_target = not value and any(it[1:] == [REDACTION, None, name] for it in answer["items"][:answer["items"].index(late)])
        return self.excuse("a member gave a redaction or its erased target late",
                           (kind == REDACTION or is_erased_target) and answer["limited"] and self.has_been_member(sync["server"], room))

    # Pages have events in the order of their arrival, so a heal can put older ones after one's own.

    def page_is_filled_by_a_heal(self, page: Line, sent: Line) -> bool:
        room, held = self.rooms[page["room"]], self.first_held()[page["server"], page["room"]]
        came_later = all(it[0] in room.events and not room.precedes(it[0], sent["event"]) and held[it[0]] > sent["t0"] for it in page["items"])
        return self.excuse("a heal filled the newest page", page["items"] and not page["whole"] and came_later)
