# After a restore or an import, expired keys signed requests again

**How it showed.** A key that got 401 before a backup was restored got 200 afterwards, and read the room.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A backup holds all learnt keys as a bare keys file. The next start pinned those, and a pinned key never expired.
`import --keys` did the same.

**Fix.** Only our own key, approved keys and those in the present `keys` file sign requests without a valid document. All others
that were ever pinned count for events alone. That also mends the folders that were restored earlier.

**Test.** `notaries::a_key_from_a_backup_counts_for_events_and_signs_no_request_once_it_has_expired`.

**Cost.** A key that has left the `keys` file, or came by `import`, must be fetched from its server before it signs a request.
