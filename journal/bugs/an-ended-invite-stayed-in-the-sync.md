# An invite that had ended stayed in `/sync`

**How it showed.** A third server banned the invited user, or the invite was taken back during a partition. `GET /invites` was empty, and the sync had it for good. An invite by Synapse stayed in both. A member signed the invite of a server that the ACL denied.

**Found by.** A model that tested the client API, and a model that checked a record of all clients against the promises.

**Cause.** Only the list asked the inviter, and only one that runs roomstate.

**Fix.** The server asks about each invite that its own view cannot judge, after a quarter of its age and at least every five minutes. One that is disowned is hidden, and comes back if the answer changes. A Matrix server is asked for the template of a leave. A member looks at the ACL.

**Test.** The scenarios `invite-that-has-ended-leaves-the-sync`, `withdrawn-invite-leaves-sync` and `invite-by-synapse-ends-with-a-third-server-s-ban`.

**Cost.** A request for each open invite every five minutes. A silent inviter still cannot be helped.
