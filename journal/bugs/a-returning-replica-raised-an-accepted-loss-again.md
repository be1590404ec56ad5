# A returning replica raised a loss again that the operator had accepted

**How it showed.** A server was restored while both its replicas were down, and the loss was accepted. When one returned, the loss was back, and the server stopped serving until the other did too.

**Found by.** A model that tested the operator's tools.

**Cause.** The replica remembered a run of the lost disk. Only a refill that was made good told such a run from that of a later disk.

**What failed.** Accepting an open loss of the whole server counted as a complete refill. Only the silent replicas know how many refills the lost disk had, so the count went on from the time of the loss.
That also excused runs that came after the acceptance, so [a restore drill's folder passed for current](a-drill-s-folder-passed-for-current.md). A loss that goes unnoticed is worse than one that is named twice, so it was undone.

**Open.** The loss is raised again, and takes a second `accept-loss`. No event is lost by it. That is why `restored-room-outlasts-the-upgrade` has its pause.
A replica's memory of a run is the same whether that run was before the acceptance or after it, unless clocks decide.

**Test.** The scenario `returning-replica-raises-no-accepted-loss` is expected to fail. `replica-notices-an-old-disk-after-an-accepted-loss` and `restored-room-outlasts-the-upgrade-beside-a-replica-that-knows-of-the-loss` guard the other side.

## An attempt to refute that

A model that had written none of this tried a random mark for each acceptance, which every later run would carry. A replica that remembers a run without the mark would then know that it is no heir of that acceptance.
But a drill's acceptance is unknown to the real server's later runs too, so the drill's folder would pass again. Only clocks, or a replica that hears of the acceptance at once, tell the two apart.
