# An empty folder at a new path passed for a first start, if the old folder was still there

**How it showed.** `data` named a new disk while the old one was mounted. The server was ready without a loss, denied acknowledged events, gave an empty backup with 200, and let a stranger register a user's name.

**Found by.** A model that tested the operator's tools.

**Cause.** Any other folder of that server's name counted as its twin behind a load balancer.

**Fix.** One function judges a folder (`store/src/age.rs`). A twin counts only while a running server has its folder locked. That excuse stands only once the new server has bound its ports, so a second start by mistake leaves nothing that passes later. A failed import no longer hides the used key either.

**Test.** `age::tests`, and the scenario `empty-folder-at-a-new-path-is-a-loss`.

**Cost.** A twin that is first started while the other is down takes `accept-loss`.
