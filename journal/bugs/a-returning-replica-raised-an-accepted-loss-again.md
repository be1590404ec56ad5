# A returning replica raised a loss again that the operator had accepted

**How it showed.** A server was restored while both its replicas were down, and the loss was accepted. When one returned, the loss was back, and the server stopped serving until the other did too.

**Found by.** A model that tested the operator's tools.

**Cause.** The replica remembered a run of the lost disk. Only a refill that was made good told such a run from that of a later disk.

**Fix.** Accepting an open loss of the whole server counts as a complete refill. Only the silent replicas know how many refills the lost disk had, so the count goes on from the time of the loss. A wrong clock can only have the loss named again, or leave one unnamed that the start makes good anyway.

**What remains.** An earlier version has stored only that some loss was accepted, and not when. Its folder is then the same whether the replica's memory is from before that loss, or from a later disk that was lost in secret. So the loss is raised again, and takes a second `accept-loss` if the replica had been off the list. No event is lost by it. That is why `restored-room-outlasts-the-upgrade` had needed its pause.

**Test.** The scenario `returning-replica-raises-no-accepted-loss`. `replica-notices-an-old-disk-after-an-accepted-loss` guards the other side, and `restored-room-outlasts-the-upgrade-beside-a-replica-that-knows-of-the-loss` what remains. `upgraded-replica-raises-no-loss-that-the-earlier-version-has-accepted` is expected to fail.

**Cost.** The server goes on denying the returning replica's events until it has fetched them.
