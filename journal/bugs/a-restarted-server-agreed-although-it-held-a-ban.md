# The cross-check counted a server with an old ban as agreeing, once that had restarted

**How it showed.** Two notaries and a contact had lacked a ban for over two minutes. The newcomer listed its holders in `checked_by`, and never got it.

**Found by.** A model that tested the core.

**Cause.** A server knows only in memory when events came, so after a restart it signs no time. That was read as agreement.

**Fix.** Such a server is asked for the template of a leave. It objects if a fresh feed does not bring that template's parents within 30 seconds.

**Test.** The scenario `cross-check-finds-an-old-ban-after-a-restart` in `tools/known-issues`.

**Cost.** A template for each such answer.

**Rejected.** Taking every missing time for an objection would have all members recompute the room whenever a contact leaves it.
