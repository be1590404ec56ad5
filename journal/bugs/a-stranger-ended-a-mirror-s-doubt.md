# Anybody who joined through a mirror could make it call an old state the present

**How it showed.** A stranger joined a public room through its mirror, and answered every sync with "nothing new". The mirror's honest source went down. The room went on at another server, which refuses the mirror. The mirror gave its old state with `caught_up: true` for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Refusals were excused](one-refusal-put-a-mirror-in-doubt.md) as soon as any server of the room shared with the mirror, and anybody can be that server.

**Fix.** In a room that is open to mirrors, a refusal names the events on which the refusing server builds. Whoever joined would learn those too. A refusal is excused only while the mirror has them all, and one that names none is never excused. So a hostile server can make a mirror doubt, but cannot end its doubt.

**Test.** `converging::a_source_that_keeps_events_back_does_not_end_a_mirror_s_doubt`.

**Cost.** A new field in a refusal. A hostile server of the room, or one of an earlier version, can again put a mirror in doubt, which [cannot be helped](../catching-up.md#what-stays-impossible). A mirror notices that it is behind only when it next asks the refusing server.
