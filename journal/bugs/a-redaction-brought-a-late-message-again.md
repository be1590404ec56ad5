# A redaction brought a member's late message a second time

**How it showed.** A message came blank and then whole. After its redaction, `/sync` gave it again.

**Found by.** A model that checked records of all clients against the promises.

**Cause.** The whole copy has a new position. The blank one stayed withheld, and the redaction released it.

**Fix.** An extent lists the withheld positions whose events it has again. A client that comes from such an extent is not given them.

**Test.** The scenario `member-syncs-a-late-message-once-although-it-is-redacted`.

**Cost.** Two more reads for each withheld event when a room is marked.
