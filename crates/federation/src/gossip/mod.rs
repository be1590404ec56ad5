//! One room's gossipsub mesh.
//!
//! Each room has a mesh and links of its own. In a shared mesh any neighbour could subscribe to any
//! topic; here the server decides link by link who may listen. Whom to dial, and when to dial
//! again, is the caller's choice as well, since it knows who answers.

mod corked;
mod permits;
mod transport;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use hyper::upgrade::{OnUpgrade, Upgraded};
use libp2p_core::transport::ListenerId;
use libp2p_core::{PeerId, Transport};
use libp2p_gossipsub::{self as gossipsub, IdentTopic, MessageAcceptance, MessageId};
use libp2p_swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p_swarm::{ConnectionId, Swarm, SwarmEvent};
use parking_lot::Mutex;
use roomstate_event::ServerName;
use sha2::{Digest, Sha256};
use tokio::sync::mpsc;

pub use self::permits::Permit;
use self::permits::Permits;
use self::transport::{PROTOCOL, Upgrades, address_of, peer_id, server_at};
use crate::{Client, MatrixError};

/// The largest message: room for a batch of events, or for one of the largest size.
pub const MAX_MESSAGE_BYTES: usize = 128 << 10;
/// From this size on, we tell the neighbours that we have a message. For a smaller one that costs
/// as much as getting it twice.
const LARGE_MESSAGE_BYTES: usize = 8 << 10;
const FRAMING_BYTES: usize = 1024;
const MAX_INBOUND_LINKS: usize = 12;
/// Messages that wait for one neighbour, and messages being validated. Gossip may forget: what is
/// dropped here is found by comparing heads.
const MAX_QUEUED: usize = 128;
const TOPIC: &str = "events";

/// A message from a neighbour, which is not passed on until it has been validated.
pub struct GossipMessage {
    /// The neighbour that passed it to us.
    pub from: ServerName,
    /// What was published.
    pub data: Vec<u8>,
}

/// What to do with a [`GossipMessage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Validation {
    /// It is good: pass it on.
    Relay,
    /// We cannot tell, or have no use for it.
    Ignore,
    /// No honest neighbour would have sent it: cut the link.
    Reject,
}

/// A handle to one mesh, which ends when the last handle is dropped.
#[derive(Clone)]
pub struct Gossip {
    commands: mpsc::Sender<Command>,
    accepted: mpsc::Sender<(Permit, Upgraded)>,
    links: Links,
    permits: Permits,
}

type Links = Arc<Mutex<HashMap<ConnectionId, Link>>>;

struct Link {
    server: ServerName,
    peer: PeerId,
    inbound: bool,
}

enum Command {
    Publish(Vec<u8>),
    Dial(Permit),
    HangUp(String),
    Expel(String),
}

impl Gossip {
    /// Starts a mesh without links. `path` is where its neighbours call [`Gossip::accept`].
    pub fn start(
        client: Client,
        path: String,
        validate: impl Fn(GossipMessage) -> BoxFuture<'static, Validation> + Send + 'static,
    ) -> Self {
        let (commands, orders) = mpsc::channel(MAX_QUEUED);
        let (accepted, arrivals) = mpsc::channel(MAX_INBOUND_LINKS);
        let own_id = peer_id(client.signing_key().server());
        let (permits, listener) = (Permits::default(), ListenerId::next());
        let transport =
            Upgrades { client, path, accepted: arrivals, permits: permits.clone(), listener };
        // A link stays, in or out of the mesh, until one side hangs up.
        let config = libp2p_swarm::Config::with_tokio_executor()
            .with_idle_connection_timeout(Duration::from_secs(u32::MAX.into()));
        let links = Links::default();
        let mesh = Mesh {
            swarm: Swarm::new(transport.boxed(), behaviour(), own_id, config),
            links: links.clone(),
            validate: Box::new(validate),
            validating: FuturesUnordered::new(),
        };
        tokio::spawn(mesh.run(orders));
        Self { commands, accepted, links, permits }
    }

    /// Sends a message of at most [`MAX_MESSAGE_BYTES`] to the mesh, if it can.
    pub fn publish(&self, data: Vec<u8>) {
        let _ = self.commands.try_send(Command::Publish(data));
    }

    /// What a link with this server needs. Take it before checking that the server may listen, so
    /// that it is among the [`listeners`](Self::listeners) if that changes before the link is open.
    pub fn permit(&self, server: &str) -> Permit {
        self.permits.issue(server)
    }

    /// Opens a link, unless there is one already.
    pub fn dial(&self, permit: Permit) {
        let _ = self.commands.try_send(Command::Dial(permit));
    }

    /// Closes the link that we opened.
    pub fn hang_up(&self, server: &str) {
        let _ = self.commands.try_send(Command::HangUp(server.to_owned()));
    }

    /// Closes every link with this server, whoever opened it. Nothing more is written to them.
    pub fn expel(&self, server: &str) {
        self.permits.revoke(server);
        let _ = self.commands.try_send(Command::Expel(server.to_owned()));
    }

    /// The server at the other end of each link.
    pub fn neighbours(&self) -> Vec<ServerName> {
        self.links.lock().values().map(|link| link.server.clone()).collect()
    }

    /// The servers that have a link, or are about to.
    pub fn listeners(&self) -> Vec<ServerName> {
        self.permits.holders()
    }

    /// Answers a neighbour's dial. The caller has checked that it may listen to this room.
    pub fn accept(&self, permit: Permit, upgrade: Option<OnUpgrade>) -> Response {
        let Some(upgrade) = upgrade else {
            return MatrixError::invalid_param("a link needs an HTTP/1.1 upgrade").into_response();
        };
        let others = |link: &&Link| link.inbound && link.server != permit.server;
        if self.links.lock().values().filter(others).count() >= MAX_INBOUND_LINKS {
            let retry_after = Duration::from_secs(30);
            return MatrixError::overloaded("no free link", retry_after).into_response();
        }
        let accepted = self.accepted.clone();
        tokio::spawn(async move {
            if let Ok(stream) = upgrade.await {
                let _ = accepted.try_send((permit, stream));
            }
        });
        let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
        (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
    }
}

fn behaviour() -> gossipsub::Behaviour {
    // Events carry their own signatures, so messages need neither an author nor a signature.
    let config = gossipsub::ConfigBuilder::default()
        .validation_mode(gossipsub::ValidationMode::Anonymous)
        .validate_messages()
        .message_id_fn(|message| MessageId::new(&Sha256::digest(&message.data)[..20]))
        .max_transmit_size(MAX_MESSAGE_BYTES + FRAMING_BYTES)
        .connection_handler_queue_len(MAX_QUEUED)
        .idontwant_message_size_threshold(LARGE_MESSAGE_BYTES)
        .heartbeat_initial_delay(Duration::from_millis(100))
        .prune_backoff(Duration::from_secs(10))
        .build()
        .expect("the settings are constant and valid");
    let mut behaviour =
        gossipsub::Behaviour::new(gossipsub::MessageAuthenticity::Anonymous, config)
            .expect("anonymous messages go with anonymous validation");
    behaviour.subscribe(&IdentTopic::new(TOPIC)).expect("the first topic is always allowed");
    behaviour
}

/// The task behind a [`Gossip`].
struct Mesh {
    swarm: Swarm<gossipsub::Behaviour>,
    links: Links,
    validate: Box<dyn Fn(GossipMessage) -> BoxFuture<'static, Validation> + Send>,
    validating: FuturesUnordered<BoxFuture<'static, (MessageId, PeerId, Validation)>>,
}

impl Mesh {
    async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        loop {
            tokio::select! {
                event = self.swarm.select_next_some() => self.on_event(event),
                Some((id, peer, validation)) = self.validating.next() => {
                    self.on_validated(&id, peer, validation);
                }
                command = commands.recv() => match command {
                    Some(command) => self.on_command(command),
                    None => return,
                },
            }
        }
    }

    fn on_command(&mut self, command: Command) {
        match command {
            Command::Publish(data) => {
                if let Err(error) = self.swarm.behaviour_mut().publish(IdentTopic::new(TOPIC), data)
                {
                    tracing::debug!(%error, "not gossiped");
                }
            }
            Command::Dial(permit) if permit.is_revoked() => {}
            Command::Dial(permit) => {
                let options = DialOpts::peer_id(peer_id(&permit.server))
                    .condition(PeerCondition::DisconnectedAndNotDialing)
                    .addresses(vec![address_of(&permit.server)]);
                // This fails only if there is a link already, or one on its way.
                let _ = self.swarm.dial(options.build());
            }
            Command::HangUp(server) => self.close(|link| link.server == server && !link.inbound),
            Command::Expel(server) => self.close(|link| link.server == server),
        }
    }

    fn on_event(&mut self, event: SwarmEvent<gossipsub::Event>) {
        match event {
            SwarmEvent::ConnectionEstablished {
                peer_id: peer,
                connection_id,
                endpoint,
                num_established,
                ..
            } => {
                let server = server_at(endpoint.get_remote_address()).unwrap_or_else(|| "".into());
                let inbound = endpoint.is_listener();
                // A neighbour that dials again has given up on its earlier link. Gossipsub tells a
                // peer of its topic only over a first link, so the neighbour has to dial once more.
                // The same holds while such a link is still closing.
                let is_reverse = |it: &&Link| it.peer == peer && it.inbound != inbound;
                let reverse = self.links.lock().values().filter(is_reverse).count();
                let is_again = num_established.get() as usize > 1 + reverse;
                self.close(|link| is_again && link.peer == peer);
                let mut links = self.links.lock();
                let is_full = links.values().filter(|it| it.inbound).count() >= MAX_INBOUND_LINKS;
                if is_again || inbound && is_full {
                    self.swarm.close_connection(connection_id);
                } else {
                    links.insert(connection_id, Link { server, peer, inbound });
                }
            }
            SwarmEvent::ConnectionClosed { connection_id, .. } => {
                self.links.lock().remove(&connection_id);
            }
            SwarmEvent::Behaviour(gossipsub::Event::Message {
                propagation_source: peer,
                message_id: id,
                message,
            }) => {
                let from = self.server_of(peer).filter(|_| self.validating.len() < MAX_QUEUED);
                let Some(from) = from else {
                    return self.on_validated(&id, peer, Validation::Ignore);
                };
                let validation = (self.validate)(GossipMessage { from, data: message.data });
                self.validating.push(Box::pin(async move { (id, peer, validation.await) }));
            }
            _ => {}
        }
    }

    fn on_validated(&mut self, id: &MessageId, peer: PeerId, validation: Validation) {
        let acceptance = match validation {
            Validation::Relay => MessageAcceptance::Accept,
            Validation::Ignore => MessageAcceptance::Ignore,
            Validation::Reject => MessageAcceptance::Reject,
        };
        self.swarm.behaviour_mut().report_message_validation_result(id, &peer, acceptance);
        if validation == Validation::Reject {
            self.close(|link| link.peer == peer);
        }
    }

    fn server_of(&self, peer: PeerId) -> Option<ServerName> {
        self.links.lock().values().find(|link| link.peer == peer).map(|link| link.server.clone())
    }

    fn close(&mut self, unwanted: impl Fn(&Link) -> bool) {
        for (connection, _) in self.links.lock().extract_if(|_, link| unwanted(link)) {
            self.swarm.close_connection(connection);
        }
    }
}
