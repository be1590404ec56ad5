# A stranger could make a server keep 32 MiB of key documents for every room

**How it showed.** 96 notarised documents, stapled to unsigned requests for each of 30 private rooms, held 351 MiB for good.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Each room had its own limit on the documents that no stored event needs, and the same documents served for every room with that
notary.

**Fix.** All rooms together hold 64 MiB of those. Past that the rooms that hold most lose their oldest, so a flood in some rooms takes
nothing from the others.

**Test.** `exhausting::stapled_key_documents_have_one_limit_over_all_rooms`, and
`rooms_share_one_limit_on_spare_documents_and_those_that_hold_little_lose_none`.

**Cost.** Under such a flood, a room may have to fetch a document again.
