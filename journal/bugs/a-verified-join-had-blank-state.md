# A contact could blank the state of a join that the module called verified

**How it showed.** The contact stripped the content of the encryption, the ACL and the power levels in its answer to
`send_join`. Synapse stored them redacted for good, and the log said that the join was verified.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The proof covers event IDs, and a redacted copy has the ID of the whole one. The module compared only IDs.

**Fix.** The module checks the content hash of each event of the state and its auth chain before Synapse stores it. For
blank ones it sends the join to the witnesses, and takes their copies. An event is redacted only if `threshold`
witnesses have it so. When the members are fetched, blank copies are kept out of the database until the witnesses have
been asked for `/state`. A blank copy that was stored earlier is overwritten. "Verified" is decided afterwards, from the
database.

**Test.** `python/roomstate-synapse/tests/test_joins.py`:
`test_blank_copies_are_replaced_by_any_witness_that_has_whole_ones`, and the other tests of `SendJoin` with `blank` in
their names.

**Cost.** Each join reads and hashes its state's events once more. A room with a redacted state event costs a request to
`threshold` witnesses before the user is let in, and their whole state afterwards. If they do not answer, `unverifiable`
decides.
