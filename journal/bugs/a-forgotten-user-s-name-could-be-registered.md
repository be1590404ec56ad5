# The name of a user of the local API could be registered, which took over its rooms

**How it showed.** The operator forgot a join, which is no leave. Somebody registered that user's name, and read its private room. The other way round, a member refused a name that had only been invited.

**Found by.** A model that tested the client API, and one that tested the connectors.

**Cause.** Whether a name was used rested on the users' index, which is not kept before the first question of a run, and which no replica has. A member counted any entry.

**Fix.** A copied table lists each user for whom this server has signed a join, a knock or a leave, or has stored a join. A member no longer counts an invite.

**Test.** The scenarios `name-in-a-forgotten-join-is-not-given-away` and `invited-name-can-be-registered-on-a-member`.

**Cost.** A new table, and one more commit for a user's first membership. It lacks the names whose rooms were forgotten before the upgrade. A member still refuses a name that was only kicked or banned.
