//! Stage 1 through one contact, which is not trusted.

use std::sync::Arc;
use std::time::Duration;

use ::base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_certificate::chunk::check_entry;
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{At, Basis, Conditional, Invalid, Policy, Signed, Trust, Verified};
use roomstate_event::{Pdu, base64};
use roomstate_federation::{ClientError, Lane, MatrixError};
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep};

use super::history::Histories;
use super::protocol::{Welcome, first_entries};
use super::{JoinStatus, Saved, Stage, history};
use crate::Server;
use crate::sync::room_path;
use crate::witness::Panel;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// How long witnesses are waited for, in one attempt.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(6);
/// If too few witnesses have vouched by now, the whole history is checked instead.
const HISTORY_AFTER: Duration = Duration::from_secs(15);
const BETWEEN_PANELS: Duration = Duration::from_secs(1);
const MAX_WELCOME_BYTES: usize = 2 << 20;

/// Who is joining what.
pub(super) struct Joiner<'a> {
    pub server: &'a Arc<Server>,
    pub room_id: &'a str,
    pub user: &'a str,
    pub policy: Option<&'a Policy>,
    pub began: Instant,
    pub histories: Histories,
}

/// Why an attempt failed.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Request(#[from] ClientError),
    #[error("its answer is refused: {0}")]
    Invalid(#[from] Invalid),
    #[error("its answer is refused: {0}")]
    Wrong(&'static str),
    #[error("the witnesses say otherwise")]
    Overruled,
    #[error("it is convicted of fraud")]
    Convicted,
    #[error("too few witnesses vouch for its answer")]
    Unvouched,
    #[error("a signing key of {0} cannot be found")]
    UnknownKey(String),
}

/// What a basis has established.
struct Proven {
    verified: Verified,
    certificate_bytes: u64,
    statements: Vec<Signed>,
    behind: Option<usize>,
}

impl Failure {
    /// How soon the same contact may be tried again, if at all.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Request(ClientError::Refused(error)) => error.retry_after(),
            Self::Request(ClientError::Unreachable(_) | ClientError::TimedOut)
            | Self::Unvouched
            | Self::UnknownKey(_) => Some(Duration::ZERO),
            _ => None,
        }
    }

    /// Whether the server is there, and says that it may do better later.
    pub fn is_not_yet(&self) -> bool {
        matches!(self, Self::Request(ClientError::Refused(error)) if error.retry_after().is_some())
    }

    /// The contact's own final error.
    pub fn refusal(&self) -> Option<&MatrixError> {
        match self {
            Self::Request(ClientError::Refused(error))
                if error.retry_after().is_none() && error.status.is_client_error() =>
            {
                Some(error)
            }
            _ => None,
        }
    }
}

impl Joiner<'_> {
    /// Opens a connection and finds the server's keys, while other things are on their way.
    pub fn get_acquainted(&self, name: &str) {
        let (keyring, name) = (self.server.keyring().clone(), name.to_owned());
        self.server.spawn(async move { keyring.get_acquainted(&name).await });
    }

    /// The parents are known before the join is saved, so the witnesses work while contacts do.
    pub fn ask_witnesses(&self, proposer: &str, join: &Pdu) -> Option<Panel> {
        let (parents, deadline) =
            (At::heads(join.prev_events().iter().copied()), Instant::now() + WITNESS_TIMEOUT);
        Some(Panel::ask(self.server, self.policy?, self.room_id, &parents, proposer, deadline))
    }

    /// Verifies the state before a join that `contact` has saved.
    pub async fn verify(
        &self,
        contact: &str,
        join: Pdu,
        welcome: Welcome,
        panel: Option<Panel>,
    ) -> Result<Saved, Failure> {
        let proven = match panel {
            Some(panel) => self.on_witnesses(contact, &join, &welcome, panel).await,
            None => Err(Failure::Unvouched),
        };
        let proven = match proven {
            Err(Failure::Unvouched)
                if self.policy.is_none() || self.began.elapsed() > HISTORY_AFTER =>
            {
                tokio::select! {
                    proven = self.on_history(contact, &join) => proven?,
                    Some(proven) = self.on_late_witnesses(contact, &join, &welcome) => proven?,
                }
            }
            other => other?,
        };
        self.conclude(contact, join, welcome, proven)
    }

    async fn on_history(&self, contact: &str, join: &Pdu) -> Result<Proven, Failure> {
        let _turn = self.histories.turn_of(contact).await;
        let (verified, certificate_bytes) = history::verify(self.server, contact, join).await?;
        Ok(Proven { verified, certificate_bytes, statements: Vec::new(), behind: None })
    }

    /// A large history takes minutes, and the witnesses may be back in seconds. `None` if there are none.
    async fn on_late_witnesses(
        &self,
        contact: &str,
        join: &Pdu,
        welcome: &Welcome,
    ) -> Option<Result<Proven, Failure>> {
        loop {
            sleep(BETWEEN_PANELS).await;
            let panel = self.ask_witnesses(contact, join)?.without(contact);
            match self.on_witnesses(contact, join, welcome, panel).await {
                Err(Failure::Unvouched) => {}
                decided => return Some(decided),
            }
        }
    }

    async fn on_witnesses(
        &self,
        contact: &str,
        join: &Pdu,
        welcome: &Welcome,
        mut panel: Panel,
    ) -> Result<Proven, Failure> {
        let (keyring, at) = (self.server.keyring(), At::Event(join.id()));
        let Signed { statement, signature } = &welcome.statement;
        keyring
            .obtain_one(contact, &signature.key_id)
            .await
            .ok_or_else(|| Failure::UnknownKey(contact.into()))?;
        welcome.statement.check(&keyring.keys()).map_err(Invalid::from)?;
        // Many steps could cost seconds, and most of a gigabyte, before any witness is heard.
        if Draft::from_bytes(&welcome.certificate)?.0.plan.steps.len() > 1 {
            return Err(Failure::Wrong("the certificate takes more than the one step to the join"));
        }
        let conditional =
            Conditional::read(&welcome.certificate, Trust::new(&at, &keyring.keys()))?;
        if signature.server != contact
            || conditional.sender() != contact
            || !conditional.statements().eq([statement.clone()])
        {
            return Err(Failure::Wrong("the certificate does not start from its own statement"));
        }
        let outcome = loop {
            self.require_unconvicted(contact)?;
            if panel.upholds(statement) {
                let statements: Vec<_> =
                    panel.agreeing(statement).map(|word| word.signed.clone()).collect();
                let (keys, convictions) =
                    (keyring.keys(), self.server.witnessing.convictions.all());
                let trust = Trust {
                    policy: self.policy,
                    statements: &statements,
                    convictions: &convictions,
                    ..Trust::new(&at, &keys)
                };
                match conditional.accept(trust) {
                    Err(Invalid::TooFewWitnesses { .. }) => {}
                    verified => {
                        break verified
                            .map(|verified| (verified, statements))
                            .map_err(Failure::from);
                    }
                }
            } else if panel.overrules(statement) {
                break Err(Failure::Overruled);
            }
            if !panel.hear_another().await {
                break Err(Failure::Unvouched);
            }
        };
        let mut behind: Vec<_> = panel.agreeing(statement).map(|word| word.behind).collect();
        behind.sort_unstable();
        self.server.spawn(pursue_disagreement(
            self.server.clone(),
            self.room_id.into(),
            welcome.statement.clone(),
            panel,
        ));
        let (verified, statements) = outcome?;
        Ok(Proven {
            verified,
            certificate_bytes: welcome.certificate.len() as u64,
            statements,
            behind: behind.get(behind.len() / 2).copied(),
        })
    }

    /// Checks the rest of the welcome against the verified state hash.
    fn conclude(
        &self,
        contact: &str,
        join: Pdu,
        welcome: Welcome,
        proven: Proven,
    ) -> Result<Saved, Failure> {
        let Verified { finding, basis, .. } = proven.verified;
        if (&*finding.room.room_id, finding.room.version) != (self.room_id, join.version()) {
            return Err(Invalid::OtherRoom(finding.room.create).into());
        }
        if !finding.accepted {
            return Err(Failure::Wrong("the join that it offered is rejected"));
        }
        let mut events = Vec::new();
        for (proof, (event_type, state_key)) in welcome.entries.iter().zip(first_entries(self.user))
        {
            let Some(event) =
                check_entry(proof, &finding.room, finding.state_hash, event_type, state_key)?
            else {
                continue;
            };
            events.extend(RawValue::from_string(event.to_json()));
        }
        let create = Pdu::parse(welcome.create.as_bytes(), join.version())
            .ok()
            .filter(|create| create.id() == finding.room.create);
        let create = create.ok_or(Failure::Wrong("the create event is not the room's"))?;
        let on_witnesses = matches!(basis, Basis::Witnesses { .. });
        let status = JoinStatus {
            stage: Stage::Verified,
            room_id: self.room_id.into(),
            user: self.user.into(),
            event_id: join.id(),
            status: "accepted".into(),
            state_hash: finding.state_hash.to_string(),
            entries: finding.entries,
            prev_events: join.prev_events().into(),
            basis: basis.name().into(),
            assumes: basis.assumes(),
            witnesses: if let Basis::Witnesses { witnesses, .. } = basis {
                witnesses
            } else {
                Vec::new()
            },
            sender: contact.into(),
            behind: proven.behind,
            passed_over: Vec::new(),
            certificate_bytes: proven.certificate_bytes,
            certificate: on_witnesses.then(|| BASE64_STANDARD.encode(&welcome.certificate)),
            statements: proven
                .statements
                .iter()
                .map(|signed| BASE64_STANDARD.encode(signed.to_bytes()))
                .collect(),
            events,
            missing: Vec::new(),
            entries_fetched: 0,
            events_fetched: 0,
            missing_keys: Vec::new(),
            elapsed_ms: 0,
            error: None,
        };
        Ok(Saved {
            status,
            until: Stage::Verified,
            room_version: join.version().number(),
            join: join.to_json(),
            create: create.to_json(),
            anchor: on_witnesses.then(|| base64::encode(welcome.statement.to_bytes())),
            residents: welcome.residents,
        })
    }

    pub fn require_unconvicted(&self, contact: &str) -> Result<(), Failure> {
        if self.server.witnessing.convictions.names(contact) {
            Err(Failure::Convicted)
        } else {
            Ok(())
        }
    }
}

/// Hands a signed join to a resident.
pub(super) async fn send(server: &Server, resident: &str, join: &Pdu) -> Result<Welcome, Failure> {
    let request = server
        .client()
        .put(resident, room_path(join.room_id(), "join"))
        .lane(Lane::Join)
        .bytes(join.to_json());
    let request = request.timeout(REQUEST_TIMEOUT).max_response_bytes(MAX_WELCOME_BYTES);
    Ok(Welcome::from_bytes(&request.send().await?.bytes().await?)?)
}

/// Hears the remaining witnesses out. If any disagrees with the sender, somebody lies, and each
/// side is given the chance to convict the other.
async fn pursue_disagreement(
    server: Arc<Server>,
    room_id: String,
    senders: Signed,
    mut panel: Panel,
) {
    /// For a join through another contact to reach the residents, who then let us in.
    const ADMISSION: Duration = Duration::from_secs(3);
    while panel.hear_another().await {}
    let all = || panel.heard.iter().map(|word| &word.signed).chain([&senders]);
    if all().all(|signed| signed.statement == senders.statement) {
        return;
    }
    sleep(ADMISSION).await;
    let support = |signed: &Signed| panel.agreeing(&signed.statement).count();
    let mut suspects: Vec<_> = all().collect();
    suspects.sort_by_key(|signed| support(signed));
    for suspect in suspects {
        let is_convicted =
            |signed: &Signed| server.witnessing.convictions.names(&signed.signature.server);
        let opponents =
            all().filter(|other| other.statement != suspect.statement && !is_convicted(other));
        let opponents: Vec<_> =
            opponents.map(|other| other.signature.server.clone()).take(3).collect();
        server.have_pursued(&room_id, suspect, &opponents).await;
    }
}
