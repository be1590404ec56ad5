# A folder that was put back or emptied in secret answered at once, and lifted a ban

**How it showed.** A server acknowledged a ban, and its folder was put back. It was ready at once, showed the user as joined, and let that server read on. With three replicas it did so while the one with the copy was cut off. An emptied folder without replicas named no loss.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A restarted room without replicas served while it consulted the others, a majority of replicas need not include the copy, and nothing outside the folder knew its age.

**Fix.** No room serves before it has caught up, and every replica is heard. Each commit is also counted outside the folder, in `age_notes` or beside the signing key, and a shortfall is a known loss. That note is [synced](the-note-of-a-folder-s-age-was-not-synced.md) before the acknowledgement.

**Test.** `catching_up::a_folder_that_was_put_back_or_emptied_is_a_known_loss`, `without_replicas_the_first_answer_does_not_end_a_start` and `only_the_operator_gives_up_a_silent_replica_and_only_for_one_run`.

**Cost.** Without replicas, a vanished server costs each start 10 seconds. One more write for each commit, one more open file for each room, and a new setting. While one replica is down, none that restarts serves, until `roomstate accept-loss`.
