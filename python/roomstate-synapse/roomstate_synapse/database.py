# SPDX-License-Identifier: AGPL-3.0-or-later
"""All that the module reads from Synapse's tables. Each function runs in a database thread."""

from synapse.storage.database import make_in_list_sql_clause

# The driver holds the interpreter's lock while it makes rows, so it makes only this many at once.
ROWS_AT_ONCE = 2000


class Changes:
    """Entries to set and entries to remove. Of several rows for one entry, the last counts."""

    def __init__(self):
        self.entries: dict[tuple[str, str], str | None] = {}

    def read(self, txn, query: str, *arguments) -> "Changes":
        txn.execute(query, arguments)
        while rows := txn.fetchmany(ROWS_AT_ONCE):
            self.entries.update(((kind, key), event_id) for kind, key, event_id in rows)
        return self

    def split(self) -> tuple[list[str], list[tuple[str, str]]]:
        """The IDs of the events that are set, and the keys that are removed."""
        removed = [key for key, event_id in self.entries.items() if event_id is None]
        return [event_id for event_id in self.entries.values() if event_id is not None], removed


def read_groups(txn, groups, known) -> list[tuple[int, int | None, list, list]]:
    """The state groups between these and the `known` ones, each after the one that it builds on.

    Each is given as its ID, that other group, the events that it sets and the keys that it removes.
    """
    found, seen = [], set()
    for group in groups:
        chain = []
        while group is not None and group not in known and group not in seen:
            seen.add(group)
            txn.execute(
                "SELECT prev_state_group FROM state_group_edges WHERE state_group = ?", (group,)
            )
            (base,) = txn.fetchone() or (None,)
            query = "SELECT type, state_key, event_id FROM state_groups_state WHERE state_group = ?"
            chain.append((group, base, *Changes().read(txn, query, group).split()))
            group = base
        found.extend(reversed(chain))
    return found


def read_current_state(txn, room_id: str, since: int | None) -> tuple[int, list, list]:
    """The position of the room's current state, and its changes after `since`, or all of it.

    Synapse logs each change to `current_state_events` in the transaction that makes it.
    """
    txn.execute(
        "SELECT COALESCE(MAX(stream_id), 0) FROM current_state_delta_stream"
        " WHERE room_id = ? AND stream_id >= ?",
        (room_id, since or 0),
    )
    (position,) = txn.fetchone()
    query = "SELECT type, state_key, event_id FROM "
    if since is None:
        changes = Changes().read(txn, query + "current_state_events WHERE room_id = ?", room_id)
    else:
        query += "current_state_delta_stream WHERE room_id = ? AND stream_id > ? ORDER BY stream_id"
        changes = Changes().read(txn, query, room_id, since)
    return position, *changes.split()


def read_events(txn, event_ids: list[str]) -> list[tuple[str, str, bool]]:
    """The ID and the stored JSON of those of these events that exist, and whether each is rejected."""
    clause, arguments = make_in_list_sql_clause(txn.database_engine, "event_id", event_ids)
    txn.execute(f"SELECT event_id FROM rejections WHERE {clause}", arguments)
    rejected = {event_id for (event_id,) in txn}
    txn.execute(f"SELECT event_id, json FROM event_json WHERE {clause}", arguments)
    return [(event_id, json, event_id in rejected) for event_id, json in txn]


def read_redaction_targets(txn, event_ids: list[str]) -> list[str]:
    """Those of these events of which a redaction is stored. Synapse need not obey it."""
    clause, arguments = make_in_list_sql_clause(txn.database_engine, "redacts", event_ids)
    txn.execute(f"SELECT DISTINCT redacts FROM redactions WHERE {clause}", arguments)
    return [event_id for (event_id,) in txn]


def read_room_id(txn, event_id: str) -> str | None:
    txn.execute("SELECT room_id FROM events WHERE event_id = ?", (event_id,))
    return (txn.fetchone() or (None,))[0]


def is_partial(txn, event_id: str) -> bool:
    """Synapse's own function would cache a "no" for an event that it is about to store."""
    txn.execute("SELECT 1 FROM partial_state_events WHERE event_id = ?", (event_id,))
    return txn.fetchone() is not None
