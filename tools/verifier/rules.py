"""Matrix's authorisation rules for a join, in room versions 6 to 12.

Entries are read as late as the table under "The step to a join" in docs/protocol/msc.md demands.
"""

import math

from events import CREATE, JOIN_RULES, POWER_LEVELS, member, server_of
from notation import Refused, id_text, require

AUTHORISER = "join_authorised_via_users_server"


def authoriser(join, version):
    """The user who lets this join into a restricted room, or None."""
    if version < 8 or AUTHORISER not in join["content"]:
        return None
    user = join["content"][AUTHORISER]
    require(isinstance(user, str) and ":" in user, "the authorising user has no server")
    return user


def selected_keys(join, version):
    """The entries that the auth events selection allows, with version 12's implied create event."""
    users = filter(None, [join["sender"], authoriser(join, version)])
    return {CREATE, POWER_LEVELS, JOIN_RULES, *map(member, users)}


def creators(create, version):
    if version < 11:
        return [create["content"].get("creator")]
    return [create["sender"], *(create["content"].get("additional_creators", []) if version == 12 else [])]


def level(value, default):
    """Before room version 10, accepted power levels can hold something else than an integer."""
    try:
        return default if value is None else int(value)
    except (TypeError, ValueError):
        raise Refused("a power level is not a number") from None


def user_level(user, create, levels, version):
    """`levels` is the content of the power levels, or None if the state has none."""
    is_creator = user in creators(create, version)
    if is_creator and version == 12:
        return math.inf
    if levels is None:
        return 100 if is_creator else 0
    users = levels.get("users", {})
    require(isinstance(users, dict), "the users' levels are not an object")
    value = users.get(user)
    return level(levels.get("users_default") if value is None else value, 0)


def check_join(join, room, entry):
    """Refuses a join that the rules reject. `entry` gives the state's event for a type and a state key, or None."""
    version, user = room.version, join["sender"]

    def content(key):
        event = entry(key)
        return event and event["content"]

    def membership(user):
        return (content(member(user)) or {}).get("membership")

    require(len(user.encode()) <= 255, "the user ID has too many bytes")
    create = entry(CREATE)
    require(create, "the state has no create event")
    federates = create["content"].get("m.federate", True) is True
    require(federates or server_of(user) == server_of(create["sender"]), "the room does not federate")
    if join["prev_events"] == [id_text(room.create)] and user == creators(create, version)[0]:
        return
    if version < 10:
        levels = content(POWER_LEVELS)
        user_level(user, create, levels, version)
        for name in ["invite", "ban"]:
            level((levels or {}).get(name), 0)

    before = membership(user)
    require(before != "ban", "the user is banned")
    rule = (content(JOIN_RULES) or {}).get("join_rule", "invite")
    if rule == "public":
        return
    restricted = ["restricted"] * (version >= 8) + ["knock_restricted"] * (version >= 10)
    require(rule in ["invite", *["knock"] * (version >= 7), *restricted], "the join rule lets nobody in")
    if before in ("invite", "join"):
        return
    require(rule in restricted, "the user is not invited")
    via = authoriser(join, version)
    require(via, "nobody has authorised the join")
    require(membership(via) == "join", "the authorising user is not joined")
    levels = content(POWER_LEVELS)
    may_invite = user_level(via, create, levels, version) >= level((levels or {}).get("invite"), 0)
    require(may_invite, "the authorising user may not invite")
