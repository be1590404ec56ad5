//! The tables of `server.db`, but for [a member's](super::member).

super::declare! {
    /// The accounts of the client API, each with its devices, by user ID.
    ACCOUNTS = "accounts", Server, Copied, Plain;
    /// The last list that every server on it has shown too, in one row.
    AGREED_REPLICAS = "agreed replicas", Server, ThisDisk, Plain;
    /// This server's room aliases.
    ALIASES = "aliases", Lasting, Copied, Plain;
    /// The appointments of notaries that this server has made, as keys without values.
    APPOINTMENTS = "appointments", Server, Copied, Plain;
    /// The keys that the operator has approved: each decision as JSON, under its hash.
    APPROVALS = "approvals", Server, Copied, Plain;
    /// Earlier versions kept all approved keys in one row, which replicas could not merge.
    APPROVED_KEYS = "approved", Server, Refilled, Plain;
    /// The operator's assumptions, by room ID and subject. Each room's own file repeats them.
    ASSUMPTIONS = "assumptions", Room(IdAnd(0)), Copied, Content;
    /// By room, the size at which a client's join was given up. It is 0 while one is under way.
    CLIENT_JOINS = "client joins", Pending, ThisDisk, Plain;
    /// Each `Attempt`, by a JSON pair of its room ID and its user.
    CLIENT_JOIN_ATTEMPTS = "client join attempts", Pending, Copied, Content;
    /// Each `Row`, by its number's place in the ring. No replica has it.
    CLIENT_TRANSACTIONS = "client transactions", Lasting, Derived, Plain;
    /// What each fraud proof shows, by the server that it convicts.
    CONVICTIONS = "convictions", Server, Copied, Plain;
    /// Each room's create event, by room ID.
    CREATE_EVENTS = "create", Pending, Refilled, Content;
    /// The rooms that the operator has deleted under an earlier version, by room ID.
    DELETED_ROOMS = "deleted rooms", Lasting, Copied, Plain;
    /// The rooms that the operator has brought since the replicas were last heard.
    EARLY_ROOMS = "early rooms", Pending, ThisDisk, Plain;
    /// The marks that a deletion has seen, as keys without values.
    ENDED_MARKS = "ended marks", Lasting, Copied, Plain;
    /// The replica that is fenced off, in one row.
    FENCED_REPLICA = "fenced replica", Server, ThisDisk, Plain;
    /// Which program has written the folder, and whose it is.
    FOLDER_FORMAT = "format", Server, ThisDisk, Plain;
    /// By a room's ID, the room to which its tombstone has led.
    FOLLOWED_UPGRADES = "followed upgrades", Lasting, ThisDisk, Plain;
    /// Fraud proofs, by the server that they convict.
    FRAUD_PROOFS = "fraud", Server, Copied, Content;
    /// By room, what is known of it while it is not loaded.
    IDLE_ROOMS = "idle rooms", Holding(Id), ThisDisk, Plain;
    /// The notes of retirements that came with imports, as keys without values.
    IMPORTED_RETIREMENTS = "imported retirements", Server, Derived, Plain;
    /// The open invites of this server's users.
    INVITES = "invites", Pending, Copied, Content;
    /// The join by which this server got each room, by room ID.
    JOINS = "joins", Pending, Copied, Content;
    /// By room and user, the resident that has taken that user's last knock.
    KNOCKS = "knocks", Lasting, ThisDisk, Plain;
    /// Other servers' key documents, by server.
    KNOWN_KEYS = "keys", Server, Refilled, Plain;
    /// The known losses.
    KNOWN_LOSSES = "losses", Lasting, ThisDisk, Plain;
    /// By room, the residents that have been heard, and the chosen ones.
    KNOWN_RESIDENTS = "known residents", Holding(Id), Derived, Plain;
    /// One row, which is empty until this version has first marked all the folder's rooms.
    LAST_MARKING = "last marking", Server, ThisDisk, Plain;
    /// The public half of the key that the server last ran with, in the row without a name.
    LAST_SIGNING_KEY = "signing key", Server, Derived, Plain;
    /// When the last loss that each replica has told us of came to light.
    LOSSES_OF_REPLICAS = "losses of replicas", Server, ThisDisk, Plain;
    /// By room, target and the target's server, each redaction that we have obeyed as a member.
    MEMBER_ERASURES = "member erasures", Room(Tag), Derived, Plain;
    /// The IDs of the events that a member may have linked to, as keys without values.
    MEMBER_LINKS = "member links", Lasting, ThisDisk, Plain;
    /// Has a row once the rooms that an earlier version left in the folder have their notes.
    OLDER_ROOMS_NOTED = "older rooms noted", Server, ThisDisk, Plain;
    /// The declines that no server has taken yet.
    OWED_DECLINES = "owed declines", Pending, Copied, Content;
    /// The invites that clients have asked for with a new room, and that are not made yet, by room ID.
    OWED_INVITES = "owed invites", Pending, Copied, Content;
    /// By room, the time until which our events prove nothing. They were made before the room was held here, or by a
    /// member, or their loss has been named already.
    OWN_EVENTS_SINCE = "own events since", Holding(Id), ThisDisk, Plain;
    /// The public half of each signing key that this server has run with, as JSON, without a value.
    OWN_KEYS = "own keys", Server, Copied, Plain;
    /// The last tick of each of our runs, and the counts of refills.
    OWN_RUNS = "runs", Server, ThisDisk, Plain;
    /// The users for whom this server has signed a membership of their own, as keys without values.
    OWN_USERS = "own users", Server, Copied, Plain;
    /// The events that wait for a key or for their room's create event.
    PARKED_EVENTS = "parked", Pending, Refilled, Content;
    /// The rooms that are not known to be whole. Each room's own file repeats its row.
    PARTIAL_ROOMS = "partial rooms", Pending, ThisDisk, Plain;
    /// The keys from the settings, from imports and from backups, in numbered pieces.
    PINNED_KEYS = "pinned", Server, Derived, Plain;
    /// The events with a transaction ID that this server has yet to acknowledge, by transaction.
    PLANS = "plans", Pending, Copied, Content;
    /// By room, the marks that were posted, whose redactions may resolve only later.
    POSTED_MARKS = "posted marks", Room(Id), Derived, Plain;
    /// A replica, a room and the version of its deletion there, as a key without a value.
    /// Only that replica reads it.
    REJOINS = "rejoins", Lasting, Copied, Plain;
    /// The kicks and bans of which an invited or knocking server has yet to be told, by event ID.
    REMOVAL_NOTICES = "removal notices", Pending, Copied, Content;
    /// The unfinished renewals of moderators' bans, each under a random key.
    RENEWALS = "renewals", Pending, Copied, Content;
    /// What we have last heard of each replica's disk.
    REPLICA_DISKS = "marks", Server, ThisDisk, Plain;
    /// By ID, when each of our earlier keys expired.
    RETIRED_KEYS = "retired", Server, Derived, Plain;
    /// The hashes of the registration tokens that were in force when a loss was accepted.
    RETIRED_TOKENS = "retired tokens", Server, Copied, Plain;
    /// Each time that a room came to be wanted: its ID and a random mark, as a key without a value.
    ROOM_MARKS = "room marks", Lasting, Copied, Plain;
    /// The rows that we keep for the replicas, each a stamp and a value.
    ROWS_OF_REPLICAS = "rows of replicas", Server, Refilled, Content;
    /// The last version of a row, and the counts of deletions.
    ROW_COUNTERS = "row counters", Server, Refilled, Plain;
    /// The `Stamp` of each of our own rows, under its name.
    ROW_VERSIONS = "row versions", Lasting, Refilled, Plain;
    /// For each room ID, the join events that have been signed although none is verified.
    SIGNED_JOINS = "signed joins", Pending, ThisDisk, Content;
    /// For each room that the operator has deleted on this disk, the last version of a row at that time.
    STANDING_DELETIONS = "standing deletions", Lasting, ThisDisk, Plain;
    /// The clock of the users' streams.
    STREAM_CLOCK = "stream clock", Server, Derived, Plain;
    /// The rings of marks of each room, by room ID and slot. Each is `serial[8]`, big-endian, and its JSON.
    STREAM_MARKS = "stream marks", Pending, Derived, Plain;
    /// Each room's latest mark, by room ID.
    STREAM_ROOMS = "stream rooms", Pending, Derived, Plain;
    /// Each `Entry`, by a JSON pair of user and room ID.
    STREAM_USERS = "stream users", Pending, Derived, Plain;
    /// The rooms whose files have yet to go, so that a crash leaves none behind.
    UNFINISHED_REMOVALS = "unfinished removals", Pending, ThisDisk, Plain;
    /// By room and sender, a list of `Ids`, the newest last.
    UNREADABLE_ROOM_EVENTS = "unreadable room events", Holding(IdAnd(u8::MAX)), Derived, Plain;
}
