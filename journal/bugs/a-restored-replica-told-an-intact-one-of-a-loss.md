# A restored replica told an intact one that it had lost its disk, and both waited for the operator

**How it showed.** One machine of a pair was replaced. Later the other was restored from before that, while the first restarted. Neither vouched for the other.

**Found by.** A model that tested the replicas.

**Cause.** Any run that a disk did not know counted as a later one. The backup still named a run of the replaced disk.

**Fix.** A generation also counts the refills. Once a refill is complete, a generation from before it is no news.

**Test.** The scenario `intact-replica-refills-a-restored-one`.

**Cost.** One optional field between replicas. Refills under earlier versions were not counted.
