# Several residents together overfill Synapse's inbox, and their messages stay outliers

**How it shows.** Synapse is restarted while five residents talk. Afterwards nobody owes it anything, but 2 to 5 % of the messages are in no timeline there. Scrolling back leaves them out, and makes Synapse fetch them, so a second pass has them.

**Found by.** A model that tested the core.

**Cause.** Each resident keeps 50 events under way, so three or more pass the 100 at which Synapse prunes its inbox. It makes outliers around the holes, and `GET /event` shows those as delivered.

**Fix.** [Events are confirmed by requests that leave outliers out](../confirming-deliveries.md), so those are sent again.

**Test.** The scenario `synapse-gets-a-backlog-of-several-residents`.
