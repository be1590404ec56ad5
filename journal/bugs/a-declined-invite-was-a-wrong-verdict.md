# An invite that was declined out of band was a wrong verdict

**How it showed.** `audit` and `diff` exited with 1 on a sound database.

**Found by.** A model that tested the offline commands.

**Cause.** Synapse makes such a leave only for its own clients, and judges neither it nor an incoming invite.

**Fix.** Out-of-band outliers have no verdict to dispute.

**Test.** The scenario `declined-invite-is-no-wrong-verdict`.

**Cost.** None.
