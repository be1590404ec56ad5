# Behind the supplied HAProxy settings, the guide's backup got 200 with half of the rooms

**How it showed.** HAProxy has the local API's usual port, so the guide's command worked as printed. Its archive had no room of server 1, and nor had a user's list of rooms.

**Found by.** A model that followed up the leads of other testers.

**Cause.** Whatever named no room went to server 0.

**Fix.** HAProxy answers 421 to every request of the local API that is not about one room, but for a new room, `/health` and the description of the API.

**Test.** The scenario `backup-through-the-balancer-is-whole`.

**Cost.** Programs must ask each server for a user's rooms and stream. The operator has to install the new file, since a server cannot know that it has a twin.
