//! One signed join event, and how far each resident has got with it.

use std::collections::BTreeMap;

use roomstate_certificate::{At, Statement};
use roomstate_event::{Pdu, ServerName};

use super::request::Request;
use super::template::parents_of;
use super::{Delivery, Failure};
use crate::{Time, Timers};

/// One signed join event.
#[derive(Debug)]
pub(super) struct Attempt {
    pub join: Pdu,
    pub parents: At,
    /// The server whose template was signed, or `None` if an earlier request has signed the event.
    pub proposer: Option<ServerName>,
    pub began: Time,
    /// Residents that the proposer has named. They are sent the join if the contacts need help.
    pub helpers: Vec<ServerName>,
    pub senders: BTreeMap<ServerName, Sender>,
}

/// A resident that is sent the join.
#[derive(Debug)]
pub(super) struct Sender {
    /// `PUT …/join`. A welcome that does not hold counts as this request's failure.
    pub request: Request,
    /// What it has signed about the join's parents, once it has saved the join.
    pub statement: Option<Statement>,
    /// How many statements its welcome was last checked under.
    pub checked_under: usize,
    pub is_being_checked: bool,
    /// The check of its history, once that has begun.
    pub history: Option<Request>,
    pub verified_on: Option<Basis>,
    /// Whether a request may have reached it without being turned down.
    pub may_have_saved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    Witnesses,
    History,
}

impl Attempt {
    pub fn new(join: Pdu, proposer: Option<ServerName>, began: Time) -> Self {
        let parents = parents_of(&join);
        Self { join, parents, proposer, began, helpers: Vec::new(), senders: BTreeMap::new() }
    }

    pub fn add_sender(&mut self, name: &ServerName, timers: &Timers) {
        self.senders.entry(name.clone()).or_insert_with(|| Sender {
            request: Request::new(timers),
            statement: None,
            checked_under: 0,
            is_being_checked: false,
            history: None,
            verified_on: None,
            may_have_saved: false,
        });
    }

    pub fn delivery(&self, sender: &ServerName) -> Delivery {
        Delivery { join: self.join.id(), sender: sender.clone() }
    }

    /// The residents whose welcomes have come and have not been refused, with their statements.
    pub fn welcomes(&self) -> impl Iterator<Item = (&ServerName, &Statement)> {
        self.senders.iter().filter_map(|(name, sender)| Some((name, sender.statement.as_ref()?)))
    }

    pub fn is_welcomed(&self) -> bool {
        self.welcomes().next().is_some()
    }

    pub fn is_lacked(&self) -> bool {
        self.senders.values().any(|it| matches!(it.request.failure, Some(Failure::LacksParents(_))))
    }

    /// Why the last request to a resident has failed.
    pub fn failure_at(&self, name: &str) -> Option<&Failure> {
        self.senders.get(name)?.request.failure.as_ref()
    }

    pub fn is_turned_down_by(&self, name: &str) -> bool {
        self.failure_at(name).is_some_and(Failure::turns_down)
    }

    /// Whether some resident has yet to give any answer.
    pub fn is_awaited(&self) -> bool {
        self.senders.values().any(|sender| sender.request.is_unanswered())
    }

    pub fn may_be_saved(&self) -> bool {
        self.senders.values().any(|it| it.may_have_saved || it.request.is_in_flight())
    }
}

impl Sender {
    /// Forgets the welcome, and any check that is still running for it. Such a check is neither
    /// waited for nor believed, so the outcome does not depend on which check ends first.
    pub fn drop_welcome(&mut self) {
        (self.statement, self.history) = (None, None);
        (self.checked_under, self.is_being_checked) = (0, false);
    }

    pub fn is_checking_history(&self) -> bool {
        self.history.as_ref().is_some_and(Request::is_in_flight)
    }
}
