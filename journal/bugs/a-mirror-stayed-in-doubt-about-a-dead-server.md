# A mirror that had every event stayed in doubt about a dead server

**How it showed.** A public room was closed for half a minute, so its servers refused a mirror. One of them died, and the other opened the room again. The mirror said `caught_up: false`, and named nobody.

**Found by.** A tester of [the fix](a-mirror-forgot-its-doubt-when-its-refuser-went-down.md) that caused it.

**Cause.** A refusal was kept while its server was silent, and one that names no events can never be shown to be harmless.

**Fix.** Such a refusal is dropped if another server of the room has shared with the mirror since.

**Test.** `converging::a_mirror_with_a_source_forgets_a_refusal_without_events_once_its_server_is_gone`.

**Cost.** None.
