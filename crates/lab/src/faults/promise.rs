//! The promises that a run is checked against.

use serde::Serialize;

/// The promises, numbered as in `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    RightState = 1,
    NothingLost,
    Certificates,
    NoGuess,
    ClearRefusal,
    CatchesUpFirst,
    Converges,
    StaysUp,
    /// A retry sends nothing twice, and a join leaves two events at most.
    SentOnce,
    /// A redaction erases.
    Erased,
    /// No promise to users: a run in which little was answered has shown nothing, and a server that
    /// refuses without need would keep all the others.
    EnoughAnswered,
    /// This and the following hold under attack. `SECURITY.md` has them.
    TakesEvents,
    JoinsInTime,
    BecomesReady,
    BansHold,
    CostsAreLimited,
    /// A member that lacks what its witnesses have says so.
    SaysStale,
    /// A member's timeline has each event, once.
    ShownOnce,
}
