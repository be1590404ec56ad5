//! The tables of `server.db` whose keys begin with the tag of a member's room.

super::declare! {
    /// The signed statements that the timeline's events lead to.
    ANCHORS = "member anchors", Timeline, Derived, Plain;
    /// The events that the timeline has dropped from its old end.
    FORGOTTEN = "member forgotten", Timeline, Derived, Plain;
    /// The order of those events.
    FORGOTTEN_ORDER = "member forgotten order", Timeline, Derived, Plain;
    /// The kicks that the member has seen, which only formats 7 and earlier wrote. A start deletes them.
    KICKS = "member kicks", Membership, Derived, Plain;
    /// What the witnesses have agreed on about each event, by ID.
    MARKS = "member marks", Timeline, Derived, Plain;
    /// Those events, by the kind of their marks and the move that gave them.
    MARK_INDEX = "member mark index", Timeline, Derived, Plain;
    /// Our events that the heads do not lead to yet, by ID.
    OUTBOX = "member outbox", Timeline, ThisDisk, Content;
    /// Our events that an ended membership still owes to the room, by ID.
    OWED = "member left over", Pending, ThisDisk, Content;
    /// Our confirmed events with their signatures, kept to be offered again.
    OWN_COPIES = "member own copies", Membership, ThisDisk, Content;
    /// The joins of our users.
    OWN_JOINS = "member own joins", Membership, Derived, Plain;
    /// The order of those copies.
    OWN_ORDER = "member own order", Membership, ThisDisk, Plain;
    /// Each event's position in the timeline, by ID.
    POSITIONS = "member positions", Timeline, Derived, Plain;
    /// The heads, and how far the timeline has got.
    PROGRESS = "member progress", Membership, Derived, Plain;
    /// The targets of redactions.
    REDACTED = "member redacted", Membership, Derived, Plain;
    /// The room's create event.
    ROOMS = "member rooms", Membership, Derived, Content;
    /// Where readers have scrolled back to.
    SCROLLBACKS = "member scrollbacks", Membership, Derived, Plain;
    /// The events that had yet to be judged again, which only formats 7 and earlier wrote. A start makes them pending.
    SECOND_LOOKS = "member second looks", Timeline, Derived, Plain;
    /// Signed copies of events, which only format 6 wrote. A start moves their signatures into the timeline.
    SPARE_COPIES = "member spare copies", Timeline, Derived, Content;
    /// The timeline's events, by position.
    TIMELINE = "member timeline", Timeline, Derived, Content;
    /// The event of each of our transactions, by its hash.
    TRANSACTIONS = "member transactions", Lasting, Derived, Plain;
}
