"""What the recorder and the judge share."""

from __future__ import annotations

from typing import Any

Line = dict[str, Any]
IN_DOUBT = ("down", "silent", 429, 503, 502, 504)
MEMBER, MESSAGE, REDACTION, REGISTER = "m.room.member", "m.room.message", "m.room.redaction", "org.check.register"
NEVER = float("inf")
DUMMY = "org.matrix.dummy_event"
