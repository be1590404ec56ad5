//! What an event's frame leaves out, because the frames before it have said it.

use hashbrown::HashMap;
use roomstate_event::codec::DecodeError;
use roomstate_event::{MAX_AUTH_EVENTS, MAX_PREV_EVENTS, PackingContext, Pdu};

use crate::invalid::require;

/// The types whose latest event has a short code. Nearly every event cites those.
const SETTINGS: [&str; 3] = ["m.room.power_levels", "m.room.join_rules", "m.room.create"];

/// The sender's claims about an event, which the verifier checks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hints {
    /// The event is rejected.
    pub is_rejected: bool,
    /// A segment may end with this event.
    pub may_end_segment: bool,
}

/// The first number of an event's frame.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub prev_events: usize,
    pub auth_events: usize,
    pub hints: Hints,
}

impl Shape {
    pub fn encode(self) -> u64 {
        let counts = self.prev_events * (MAX_AUTH_EVENTS + 1) + self.auth_events;
        4 * counts as u64
            + 2 * u64::from(self.hints.may_end_segment)
            + u64::from(self.hints.is_rejected)
    }

    pub fn decode(number: u64) -> Result<Self, DecodeError> {
        let (counts, base) = (number / 4, MAX_AUTH_EVENTS as u64 + 1);
        require(counts / base <= MAX_PREV_EVENTS as u64, "a list is longer than its limit")?;
        let hints = Hints { is_rejected: number & 1 != 0, may_end_segment: number & 2 != 0 };
        Ok(Self {
            prev_events: (counts / base) as usize,
            auth_events: (counts % base) as usize,
            hints,
        })
    }
}

/// What the writer and the reader both remember of the events so far.
#[derive(Debug, Default)]
pub(super) struct Context {
    /// The position of the next event.
    pub position: usize,
    /// The position of the latest event of each of [`SETTINGS`].
    settings: [Option<usize>; 3],
    origin_server_ts: i64,
    depth: u64,
    /// The servers of the senders that were spelt out whole, in that order, and their numbers.
    servers: Vec<String>,
    server_numbers: HashMap<String, usize>,
}

/// How an event's frame names its sender. The first way that fits must be used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sender {
    /// It is the state key of the `m.room.member` event at this place among the `auth_events`.
    Member(usize),
    /// It is of the server with this number. What comes before that server's name follows.
    OfServer(usize),
    /// It is in the body.
    SpeltOut,
}

impl Sender {
    pub fn encode(self) -> u64 {
        match self {
            Self::SpeltOut => 0,
            Self::Member(place) => 1 + place as u64,
            Self::OfServer(number) => (1 + MAX_AUTH_EVENTS + number) as u64,
        }
    }

    pub fn decode(code: u64) -> Self {
        match usize::try_from(code).unwrap_or(usize::MAX).checked_sub(1) {
            None => Self::SpeltOut,
            Some(place @ ..MAX_AUTH_EVENTS) => Self::Member(place),
            Some(above) => Self::OfServer(above - MAX_AUTH_EVENTS),
        }
    }
}

impl Context {
    pub fn advance(&mut self, pdu: &Pdu, sender: Sender) {
        if sender == Sender::SpeltOut {
            self.server_numbers.insert(pdu.origin().into(), self.servers.len());
            self.servers.push(pdu.origin().into());
        }
        if pdu.state_key() == Some("")
            && let Some(setting) = SETTINGS.iter().position(|&it| it == pdu.event_type())
        {
            self.settings[setting] = Some(self.position);
        }
        (self.origin_server_ts, self.depth) = (pdu.origin_server_ts(), pdu.depth());
        self.position += 1;
    }

    /// How to name the next event's sender. `members` says whose membership each auth event is.
    pub fn sender<'a>(
        &self,
        pdu: &Pdu,
        mut members: impl Iterator<Item = Option<&'a str>>,
    ) -> Sender {
        let member = members.position(|member| member == Some(pdu.sender())).map(Sender::Member);
        let of_server = || self.server_numbers.get(pdu.origin()).copied().map(Sender::OfServer);
        member.or_else(of_server).unwrap_or(Sender::SpeltOut)
    }

    /// The name of the server with this number.
    pub fn server(&self, number: usize) -> Option<&str> {
        self.servers.get(number).map(String::as_str)
    }

    /// The context in which the next event's body is packed.
    pub fn packing<'a>(&self, sender: Option<&'a str>) -> PackingContext<'a> {
        PackingContext { sender, origin_server_ts: self.origin_server_ts, depth: self.depth }
    }

    /// The code of the auth event at this position.
    pub fn auth_code(&self, position: usize) -> u64 {
        let setting = self.settings.iter().position(|&it| it == Some(position));
        setting.unwrap_or(SETTINGS.len() - 1 + self.position - position) as u64
    }

    /// The position of the auth event with this code.
    pub fn auth_event(&self, code: u64) -> Result<usize, DecodeError> {
        let position = match self.settings.get(usize::try_from(code).unwrap_or(usize::MAX)) {
            Some(&setting) => setting,
            None => {
                Some(self.back(distance_of(code))?).filter(|&it| !self.settings.contains(&Some(it)))
            }
        };
        position.ok_or(DecodeError("an auth event has the wrong code"))
    }

    /// The position that lies so far back.
    pub fn back(&self, distance: u64) -> Result<usize, DecodeError> {
        let distance = usize::try_from(distance).ok().filter(|&distance| distance > 0);
        let position = distance.and_then(|distance| self.position.checked_sub(distance));
        position.ok_or(DecodeError("a parent does not come before its child"))
    }
}

/// How far back the auth event with this code lies, or 0 for a short code.
pub(super) fn distance_of(code: u64) -> u64 {
    code.saturating_sub(SETTINGS.len() as u64 - 1)
}

/// Whose membership an event with this type and state key is.
pub(super) fn member<'a>(key: Option<(&str, &'a str)>) -> Option<&'a str> {
    key.and_then(|(event_type, state_key)| (event_type == "m.room.member").then_some(state_key))
}
