# A rejected create event got 503 for ever

**How it showed.** A create event with a bad `additional_creators` was acknowledged, and it and its descendants got 503 without end.

**Found by.** A model that tested the order of arrival.

**Cause.** It started no room, and so was parked to wait for itself.

**Fix.** It is refused with the rule that it breaks, whether its key is known or not. One that was parked earlier gets that verdict.

**Test.** The scenario `rejected-create-event` in `tools/known-issues`.

**Cost.** None known.
