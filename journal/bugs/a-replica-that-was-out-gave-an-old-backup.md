# A replica that was out gave a backup and an export with 200, without acknowledged events

**How it showed.** Its backup lacked a message and a room that the other two had acknowledged. Without any fault, 1 of 40 backups lacked a message.

**Found by.** A model that followed up the leads of other testers.

**Cause.** Both asked only whether the server serves.

**Fix.** A backup first has enough replicas hand over, and gets 503 if they do not. An export and the list of rooms get 503 while the server [may be out](a-replica-that-was-out-answered-from-its-old-state.md).

**Test.** The scenario `backup-of-a-replica-that-is-out-is-refused`.

**Cost.** With three replicas a backup loads each room twice. Exports [got such a hand-over later](an-export-lacked-events-early-in-a-cut.md).
