# A resident that was removed behind a gap acknowledged messages that reached nobody

**How it showed.** A new moderator on Synapse kicked our only user while we were down. Synapse refused all our questions, and our user's messages still got 200.

**Found by.** A model that held the documented limits against the promises.

**Cause.** Only a kick that could be judged here stopped sends.

**Fix.** Sends get 503 while a chosen Matrix server refuses all our users, and no other server has been heard for 30 seconds. A new join ends that, and so does `accept-loss`.

**Test.** The scenario `removed-resident-acknowledges-no-message` in `tools/known-issues`.

**Cost.** A chosen contact that is the only other server can stop our sends, which would reach nobody.
