"""Points Schemathesis's requests at things that exist, since it cannot guess a hash.

Without this nearly every request would end in 404, and the servers would dial made-up names.
"""

import json
import os
import zlib
from urllib.parse import unquote

import schemathesis

FACTS = json.loads(os.environ["ROOMSTATE_FACTS"])
# These would take the room away from all later requests.
DESTRUCTIVE = {"delete_room", "forget_join"}
IDS = {"room_id": "room", "event_id": "event", "at": "event", "heads": "event", "since": "event"}
USERS = {"creator", "sender", "user", "user_id"}
SERVERS = {"via", "notaries", "server", "from"}


def choose(value, choices):
    return choices[zlib.crc32(value.encode(errors="replace")) % len(choices)]


def with_real_ids(parameters):
    """One ID in four stays as it was made up."""
    return {
        name: choose(value, [value, *[FACTS[IDS[name]]] * 3]) if name in IDS and isinstance(value, str) else value
        for name, value in parameters.items()
    }


def with_real_names(name, value):
    if isinstance(value, list):
        return [with_real_names(name, item) for item in value]
    if isinstance(value, str) and name in SERVERS:
        return choose(value, FACTS["servers"])
    if isinstance(value, str) and name in USERS:
        return choose(value, [value.replace(":", ""), *[FACTS["user"]] * 3])
    if isinstance(value, str) and name == "membership":
        return choose(value, [value, "join", "ban", "knock"])
    return value


@schemathesis.hook
def before_call(context, case, kwargs):
    if case.operation.definition.raw["operationId"] not in DESTRUCTIVE:
        case.path_parameters = with_real_ids(case.path_parameters or {})
    elif unquote(str(case.path_parameters["room_id"])) == FACTS["room"]:
        case.path_parameters = {"room_id": "!another"}
    if isinstance(case.query, dict):
        case.query = with_real_ids(case.query)
    if isinstance(case.body, dict):
        case.body = {name: with_real_names(name, value) for name, value in case.body.items()}


@schemathesis.serializer("application/x-ndjson")
def write_lines(context, value):
    return value if isinstance(value, bytes) else str(value).encode(errors="replace")


@schemathesis.deserializer("application/x-ndjson", "application/x-tar", "application/octet-stream")
def read_body(context, response):
    """The schema of a join's stream is that of each line. The other bodies are described as plain bytes."""
    if context.operation.definition.raw["operationId"] == "join_room":
        return json.loads(response.content.splitlines()[-1])
    return response.content.decode("latin-1")
