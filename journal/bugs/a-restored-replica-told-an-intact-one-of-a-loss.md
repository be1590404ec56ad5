# A restored replica told an intact one that it had lost its disk, and both waited for the operator

**How it showed.** One machine of a pair was replaced. Later the other was restored from before that, while the first restarted. Neither vouched for the other.

**Found by.** A model that tested the replicas.

**Cause.** Any run that a disk did not know counted as a later one. The backup still named a run of the replaced disk.

**Fix.** A generation also counts the refills. Once a refill is complete, a generation from before it is no news.
That missed the refills of earlier versions, as a model that tested upgrades found. A disk with past losses and no count now counts one, once all replicas have found it current.

**Test.** The scenarios `intact-replica-refills-a-restored-one` and `intact-replica-refills-one-from-a-backup-of-the-earlier-version`.

**Cost.** One optional field between replicas.
