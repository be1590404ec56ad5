"""From the anchor to the join's seal: "The step to a join" in docs/protocol/msc.md."""

from events import CREATE, POWER_LEVELS, canonical, member, redacted, require_redacted, server_of
from notation import id_bytes, require
from records import Link, Record
from rules import authoriser, check_join, selected_keys
from statements import ed25519_holds, public_key
from tries import closure_path


def check_signatures(join, version, keys):
    """One good signature from each server that has to sign the join, and no other."""
    servers = {server_of(user) for user in [join.json["sender"], authoriser(join.json, version)] if user}
    require([it.server for it in join.signatures] == sorted(servers), "the join has other signatures than it needs")
    signed = canonical(redacted(join.json, version))
    for signature in join.signatures:
        key = public_key(keys, signature.server, signature.key_id)
        is_good = ed25519_holds(key, signed, signature.value) and key.startswith(signature.key_start)
        require(is_good, "a signature on the join is not good")


class KnownSeals:
    """The seals that follow from the anchor, and the records that open them."""

    def __init__(self, claim, transcript):
        self.seals, self.closure, self.transcript = {}, claim.roots.closure, transcript
        self.learn(claim.links)

    def learn(self, links):
        for event_id, seal in links:
            require(self.seals.setdefault(event_id, seal) == seal, "an event has two seals")

    def link(self, event_id):
        return Link(event_id, self.seals[event_id])

    def open(self, event_id):
        record = self.transcript.get("record", event_id)
        require(record.link.seal == self.seals.get(event_id), "a record does not have its event's known seal")
        self.learn(record.links)
        return record

    def open_auth_event(self, event_id):
        if event_id not in self.seals:
            path = closure_path(event_id, self.transcript.get("record", event_id).key)
            leaf = self.transcript.leaf(self.closure, path)
            require(leaf and leaf.id == event_id, "an auth event is not in the closure")
            self.learn([Link(event_id, leaf.seal)])
        return self.open(event_id)


def check_auth_events(join, room, records):
    """Returns the records by their type and state key."""
    by_key = {record.key: record for record in records}
    require(all(record.accepted for record in records), "an auth event is rejected")
    require(len(by_key) == len(records), "two auth events have the same type and state key")
    require(by_key.keys() <= selected_keys(join, room.version), "an auth event is not one that a join may cite")
    require(CREATE in by_key and by_key[CREATE].id == room.create, "the create event is not among the auth events")
    return by_key


def step_to_join(certificate, keys):
    """The record of the certificate's step, which must be a join that is accepted. The anchor must be upheld."""
    room, transcript, claim = certificate.finding.room, certificate.transcript, certificate.claim
    (event,) = certificate.steps
    join = event.json
    require(event.key == member(join["sender"]) and join["content"].get("membership") == "join", "not a join")
    require(claim.resolves(join["prev_events"]), "the anchor is not about the join's parents")
    require_redacted(event, room.version)
    check_signatures(event, room.version, keys)

    seals = KnownSeals(claim, transcript)
    for event_id in certificate.ancestor_path:
        seals.open(event_id)
    cited = [*map(id_bytes, join["auth_events"]), *[room.create] * (room.version == 12)]
    auth = check_auth_events(join, room, [seals.open_auth_event(event_id) for event_id in cited])

    def json_of(event_id):
        return event_id and transcript.get("event", event_id).json

    check_join(join, room, lambda key: json_of(auth[key].id if key in auth else None))
    check_join(join, room, lambda key: json_of(transcript.entry_id(claim.roots.state, key)))

    return Record(
        id=event.id,
        accepted=True,
        roots=claim.roots,
        key=event.key,
        height=1 + max(record.height for record in auth.values()),
        depth=0,
        power_levels=auth[POWER_LEVELS].link if POWER_LEVELS in auth else None,
        skip=None,
        prev_events=[seals.link(id_bytes(parent)) for parent in join["prev_events"]],
        auth_events=[record.link for record in auth.values()],
    )
