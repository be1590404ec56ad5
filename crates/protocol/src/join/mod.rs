//! Stage 1 of the verified join, as the newcomer sees it. `docs/protocol/joining.md` has the whole picture.
//!
//! The newcomer asks its contacts and its witnesses for a template, since the nearest of them has
//! answered by the time that a far contact is connected. It signs the first template, and sends
//! that one join event to every contact. Meanwhile it asks its witnesses what the join's parents
//! resolve to. So a contact that lies, stalls or is dead costs nothing.
//!
//! [`Newcomer`] makes those decisions. Its driver carries the messages, and checks signatures and
//! certificates when it is asked to. [`spreading`], [`whole_state`] and [`residency`] decide what
//! follows.

mod attempt;
pub mod cross_check;
mod failure;
mod fallback;
mod kept;
mod newcomer;
pub mod outage;
mod outcome;
pub mod plain;
mod quorum;
mod request;
pub mod residency;
mod room_name;
pub mod spreading;
mod template;
#[cfg(test)]
mod tests;
mod welcome;
pub mod whole_state;

use std::collections::BTreeSet;
use std::fmt;

use roomstate_certificate::{At, Policy, Signed, Statement};
use roomstate_event::{EventId, Pdu, ServerName, SigningKey};
use serde::{Deserialize, Serialize};

pub use self::failure::{Failure, Referral, Refusal};
pub use self::kept::{KeptStatements, SignedParents};
pub use self::newcomer::Newcomer;
pub use self::room_name::{RoomAddress, RoomName};
pub use self::template::{
    AUTHORISER, JoinTemplate, MAX_REFERRALS, MAX_TEMPLATE_BYTES, MAX_WITNESSES_NAMED,
    TemplateQuery, TemplateResponse,
};
pub use self::welcome::{MAX_RESIDENTS, MAX_WELCOME_BYTES, Welcome, first_entries};
use crate::witness::WitnessReply;
use crate::{Random, Timers};

/// What a join starts from.
pub struct Config {
    /// The newcomer's own key.
    pub key: SigningKey,
    /// The servers that the user has named. None of them is trusted.
    pub contacts: Vec<ServerName>,
    /// The operator's witnesses. Without any, the newcomer takes the room's notaries, or checks the whole history.
    pub policy: Option<Policy>,
    /// The servers against which the newcomer holds a fraud proof.
    pub convicted: BTreeSet<ServerName>,
    /// All join events that earlier requests have signed. Even one that was turned down may be in the
    /// room, since a request can arrive twice and a contact can lie.
    pub earlier_joins: Vec<Pdu>,
    /// The timers.
    pub timers: Timers,
    /// The source of jitter.
    pub random: Random,
}

/// Who has chosen a room's witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChosenBy {
    /// They are in this server's settings.
    #[default]
    Operator,
    /// They are the room's notaries.
    Room,
}

/// What has happened.
#[derive(Debug)]
pub enum Input {
    /// The time from [`Newcomer::poll_timeout`] has come.
    Timeout,
    /// The outcome of [`Action::AskForTemplate`].
    Template(ServerName, Result<Box<JoinTemplate>, Failure>),
    /// The outcome of [`Action::AskWitness`]. The driver has checked the reply's signature.
    Reply(ServerName, At, Result<WitnessReply, Failure>),
    /// A witness's statement that came with a template. The driver has checked its signature.
    KeptStatement(Signed),
    /// The outcome of [`Action::SendJoin`]: what the sender has signed about the join's parents.
    Welcome(Delivery, Result<Statement, Failure>),
    /// The outcome of [`Action::CheckWelcome`].
    WelcomeChecked(Delivery, Result<(), Failure>),
    /// The outcome of [`Action::CheckHistory`].
    HistoryChecked(Delivery, Result<(), Failure>),
}

/// What the driver is to do. No action waits for another, except where it says so.
#[derive(Debug)]
pub enum Action {
    /// Opens a connection to a server and finds its keys, in case they are needed.
    Connect(ServerName),
    /// Sends `make_join`.
    AskForTemplate {
        /// A contact or a witness.
        server: ServerName,
        /// Whether too few witnesses answer, so that parents which they have signed are wanted.
        wants_signed: bool,
    },
    /// Withdraws the request for a template. No outcome is reported then.
    WithdrawTemplateRequest(ServerName),
    /// Asks a witness what some events resolve to.
    AskWitness {
        /// The witness.
        witness: ServerName,
        /// A template's parents.
        at: At,
        /// A server that has those events.
        via: ServerName,
    },
    /// Stores the join events that have been signed. They must be durable before the next action.
    Record(Vec<Pdu>),
    /// Hands a signed join to a resident.
    SendJoin(ServerName, Box<Pdu>),
    /// Checks a welcome's certificate and proofs under these witnesses' statements.
    CheckWelcome(Delivery, Vec<Signed>),
    /// Fetches the whole history before a join from its sender, and checks it and the welcome.
    CheckHistory(Delivery),
    /// Stage 1 is over. This is the last action.
    Finish(Result<Joined, NotJoined>),
}

/// One join event at one resident.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delivery {
    /// The join event.
    pub join: EventId,
    /// The resident that it is sent to, and that sends the certificate.
    pub sender: ServerName,
}

/// A join whose check has passed.
#[derive(Clone, Debug)]
pub struct Joined {
    /// The join event and the resident whose welcome has passed the check.
    pub delivery: Delivery,
    /// Whether the witnesses say that the join's parents have long lacked a restriction.
    pub is_stale: bool,
    /// How many of the witnesses' newest events the join does not descend from, in the median.
    pub behind: Option<usize>,
    /// Why other contacts were passed over.
    pub passed_over: Vec<(ServerName, Failure)>,
}

/// Why there is no verified join.
#[derive(Clone, Debug)]
pub struct NotJoined {
    /// Each contact, with the reason why it gave no verified join.
    pub contacts: Vec<(ServerName, Failure)>,
    /// The join events that a resident may have saved, whatever it has answered.
    pub maybe_saved: Vec<Pdu>,
    /// The contacts, and the residents that those have named. Such an event may have reached any of them.
    pub residents: Vec<ServerName>,
    /// The refusal that most of the named contacts agree on. Only that is passed on to our user,
    /// who takes it as final.
    pub refusal: Option<Refusal>,
    /// Whether most of the named contacts speak only Matrix.
    pub are_most_plain: bool,
    /// Whether some contacts were not sent the join, so that they can prove one through a Matrix server.
    pub has_spared_witnesses: bool,
}

impl NotJoined {
    /// Whether a contact speaks only Matrix, so that a plain join through it may work.
    pub fn has_plain_contact(&self) -> bool {
        self.contacts.iter().any(|(_, failure)| failure.shows_only_matrix())
    }
}

/// A line for the log, from which one can tell where a join's time went.
impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connect(server) => write!(f, "connecting to {server}"),
            Self::AskForTemplate { server, .. } => write!(f, "asking {server} for a template"),
            Self::WithdrawTemplateRequest(server) => write!(f, "sparing {server} the template"),
            Self::AskWitness { witness, via, .. } => {
                write!(f, "asking {witness} about the template of {via}")
            }
            Self::Record(joins) => write!(f, "storing {} join events", joins.len()),
            Self::SendJoin(sender, join) => write!(f, "sending {} to {sender}", join.id()),
            Self::CheckWelcome(it, _) => write!(f, "checking the welcome of {}", it.sender),
            Self::CheckHistory(it) => write!(f, "checking the history of {}", it.sender),
            Self::Finish(_) => write!(f, "stage 1 is over"),
        }
    }
}
