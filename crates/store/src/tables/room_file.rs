//! The tables of a room's own files.

super::declare! {
    /// The deliverer's name, by event ID.
    FETCHED_JOINS = "fetched joins", File, Derived, Plain;
    /// The Matrix servers that we send the room's events to, by name.
    FOLLOWERS = "followers", File, Derived, Plain;
    /// By user, the timestamp of its last join that was given up while the room stayed.
    FORGOTTEN_JOINS = "forgotten joins", File, Derived, Plain;
    /// By name, the event that has removed a follower.
    FORMER_FOLLOWERS = "former followers", File, Derived, Plain;
    /// One empty row, from a room's import until that room has first caught up.
    FRESH_IMPORT = "fresh import", File, ThisDisk, Plain;
    /// Its keys are the IDs of the events that a reader was not shown.
    HIDDEN_EVENTS = "hidden events", File, ThisDisk, Plain;
    /// The join contacts by name. Each row holds the name of the referrer, or nothing.
    JOIN_CONTACTS = "residents", File, Derived, Plain;
    /// A room's key documents and appointments, in its own file, each under its hash.
    KEY_DOCUMENTS = "key documents", File, Refilled, Plain;
    /// By redaction, how far it had reached before a withdrawal.
    LIMITS_OF_REDACTIONS = "limits of redactions", File, ThisDisk, Plain;
    /// By newcomer, the resident that has brought its join. The empty key has the last event that was searched for
    /// joins.
    NEWCOMERS = "newcomers", File, Derived, Plain;
    /// By ID, numbers that say in which order some events had come before a withdrawal.
    ORDER_BEFORE_WITHDRAWALS = "order before withdrawals", File, ThisDisk, Plain;
    /// The events that are owed to followers, by follower and event.
    OWED_EVENTS = "owed", File, Derived, Plain;
    /// The events that a withdrawal has moved in the log after all followers had passed them.
    PASSED_BEFORE_A_WITHDRAWAL = "passed before a withdrawal", File, Derived, Plain;
    /// By event ID, whether the policy server has signed the event when we asked.
    POLICY_ANSWERS = "policy answers", File, Derived, Plain;
    /// The events that an operator has posted, here or to a replica, and that had to wait.
    POSTED_WAITING = "posted waiting", File, Derived, Plain;
    /// The chosen parents and the last state resets.
    PRESENT_STATE = "present", File, Derived, Plain;
    /// By redaction, the IDs of the events that have limited it.
    REDACTIONS_LIMITED_ACROSS_GAPS = "redactions limited across gaps", File, ThisDisk, Plain;
    /// By server name, what a server may read that a merge has removed.
    REMOVED_BY_MERGE = "removed_by_merge", File, Derived, Plain;
    /// One row, once the removed followers have been looked for. A file that lacks it is new since the last look.
    REMOVED_SERVERS_RECALLED = "removed servers recalled", File, Derived, Plain;
    /// The IDs of the events whose content is shown again, by their numbers in that order.
    SHOWN_AGAIN = "shown again", File, ThisDisk, Plain;
    /// The room's signed notes, by their signer.
    SIGNED_NOTES = "notes", File, Derived, Plain;
    /// In a member's file of the whole state, each entry's event by its path: the ID, and then the event as a chunk
    /// packs it.
    STATE_ENTRIES = "entries", File, Derived, Content;
    /// One row, which says whose state a member's file of the whole state holds.
    STATE_MARK = "mark", File, Derived, Plain;
    /// A second list of the room's event IDs. Its name sorts just before [`TALLY`], so its last row is on a page that
    /// each commit writes anyway.
    STORED_IDS = "stored ids", File, Derived, Plain;
    /// The IDs of our newest events that a follower has taken.
    TAKEN_EVENTS = "taken", File, Derived, Plain;
    /// The number of the file's records and commits, and the sum of its rows' checksums.
    TALLY = "tally", File, ThisDisk, Plain;
    /// One row, with the epochs in which the timeline's cursors were given.
    TIMELINE_EPOCHS = "timeline epochs", File, ThisDisk, Plain;
    /// By server, the IDs of the events that we have yet to fetch from it, the newest last.
    TO_REFETCH = "to_refetch", File, Derived, Plain;
    /// The ID of each transaction's event, by the transaction's hash. Under an event's ID, which is longer, it has the
    /// text of the top-level `FIELD` that a redaction has stripped from that event.
    TRANSACTION_EVENTS = "transactions", File, Derived, Plain;
    /// One row, while the room has posted events of servers that we have not met.
    UNMET_SERVERS = "unmet_servers", File, Derived, Plain;
    /// By server, some events of its log that could not be taken.
    UNTAKEN_EVENTS = "gaps", File, Derived, Plain;
    /// By waiting event, who has delivered it.
    WAITING_FROM = "waiting_from", File, Derived, Plain;
    /// By waiting redaction, the target that it hides, and then the only server whose events it reaches, if any.
    WAITING_REDACTIONS = "waiting redactions", File, ThisDisk, Plain;
    /// By join, the waiting event that would remove its user.
    WAITING_REMOVALS = "waiting removals", File, Derived, Plain;
    /// By a JSON pair of type and state key, a redacted state event that a withdrawal has taken out of the history.
    WITHDRAWN_ENTRIES = "withdrawn entries", File, ThisDisk, Plain;
    /// It has one row from the request for a withdrawal until that has been done. That names the event from which on
    /// assumptions go, or else all do.
    WITHDRAW_ASSUMPTIONS = "withdraw assumptions", File, ThisDisk, Plain;
}
