# The guide's upgrade by export dropped events that waited for their create event

**How it showed.** Events of a room whose create event had not come were acknowledged and parked. Both scripts of the guide passed, and the new folder lacked those events.

**Found by.** A tester of the operator's tools.

**Cause.** The script looked for parked events in `GET /rooms`, which lists only the rooms that are held. It ignored `may_lack_rooms` too.

**Fix.** The script also reads `GET /status`, and fails for any parked event and any known loss.

**Test.** `the_guide_s_export_fails_while_an_event_waits_for_its_create_event` in `crates/cli/tests/serve/maintaining.rs` runs the script from the guide. It needs curl and jq, and passes without them.

**Cost.** Before such an upgrade, the operator must accept every known loss, and complete or delete the rooms of parked events.
