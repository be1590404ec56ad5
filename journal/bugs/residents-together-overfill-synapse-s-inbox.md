# Several residents together overfill Synapse's inbox, and their messages stay outliers

**How it shows.** Synapse is restarted while five residents talk. Afterwards nobody owes it anything, but 2 to 5 % of the messages are in no timeline there. Scrolling back leaves them out, and makes Synapse fetch them, so a second pass has them.

**Found by.** A model that tested the core.

**Cause.** Each resident keeps 50 events under way, so three or more pass the 100 at which Synapse prunes its inbox. It makes outliers around the holes, and `GET /event` shows those as delivered.

**Fix.** None has been tried. The residents could share the 50, or confirm by a request that Synapse refuses for an outlier.

**Test.** The scenario `synapse-gets-a-backlog-of-several-residents`, which is expected to fail.
