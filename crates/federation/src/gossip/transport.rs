//! libp2p over upgraded federation connections.
//!
//! TLS tells the dialler whom it reached, and the signed request tells the other side who
//! dialled. So a neighbour's ID is simply the hash of its server name, and no further handshake
//! runs.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, Ready, ready};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use libp2p_core::multiaddr::Protocol;
use libp2p_core::multihash::Multihash;
use libp2p_core::muxing::StreamMuxerBox;
use libp2p_core::transport::{DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p_core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p_core::{Multiaddr, PeerId, Transport};
use roomstate_event::ServerName;
use sha2::{Digest, Sha256};
use tokio::sync::mpsc;
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use super::corked::Corked;
use super::permits::{Permit, Permits};
use crate::Client;

/// The value of the `Upgrade` header.
pub(super) const PROTOCOL: &str = "libp2p-yamux";
/// Gossipsub uses one stream in each direction, and replaces one now and then.
const MAX_STREAMS: usize = 8;
const SHA2_256: u64 = 0x12;

type Link = (PeerId, StreamMuxerBox);

pub(super) fn peer_id(server: &str) -> PeerId {
    let hash = Multihash::wrap(SHA2_256, &Sha256::digest(server)).expect("32 bytes fit");
    PeerId::from_multihash(hash).expect("a SHA-256 hash is a valid peer ID")
}

/// An address that carries a whole server name, port and all.
pub(super) fn address_of(server: &str) -> Multiaddr {
    Protocol::Dns(server.into()).into()
}

pub(super) fn server_at(address: &Multiaddr) -> Option<ServerName> {
    match address.iter().next()? {
        Protocol::Dns(server) => Some(server.into_owned().into()),
        _ => None,
    }
}

pub(super) struct Upgrades {
    pub client: Client,
    /// Where neighbours accept links for this room.
    pub path: String,
    pub accepted: mpsc::Receiver<(Permit, Upgraded)>,
    pub permits: Permits,
    pub listener: ListenerId,
}

impl Transport for Upgrades {
    type Output = Link;
    type Error = io::Error;
    type ListenerUpgrade = Ready<io::Result<Link>>;
    type Dial = BoxFuture<'static, io::Result<Link>>;

    /// There is nothing to bind: links come in through the federation listener.
    fn listen_on(&mut self, _: ListenerId, at: Multiaddr) -> Result<(), TransportError<io::Error>> {
        Err(TransportError::MultiaddrNotSupported(at))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn dial(
        &mut self,
        at: Multiaddr,
        _: DialOpts,
    ) -> Result<Self::Dial, TransportError<io::Error>> {
        let permit = server_at(&at).and_then(|server| self.permits.find(&server));
        let permit = permit.ok_or(TransportError::MultiaddrNotSupported(at))?;
        let server = permit.server.clone();
        let request = self.client.get(&server, &self.path);
        let dialling = async move {
            let stream = request.upgrade(PROTOCOL).await.map_err(io::Error::other)?;
            let muxer = yamux().upgrade_outbound(wrap(stream, permit), PROTOCOL).await?;
            Ok((peer_id(&server), StreamMuxerBox::new(muxer)))
        };
        Ok(dialling.boxed())
    }

    fn poll(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        let Poll::Ready(Some((permit, stream))) = self.accepted.poll_recv(context) else {
            return Poll::Pending;
        };
        let server = permit.server.clone();
        let muxer = yamux().upgrade_inbound(wrap(stream, permit), PROTOCOL).into_inner();
        Poll::Ready(TransportEvent::Incoming {
            listener_id: self.listener,
            upgrade: ready(muxer.map(|muxer| (peer_id(&server), StreamMuxerBox::new(muxer)))),
            local_addr: Multiaddr::empty(),
            send_back_addr: address_of(&server),
        })
    }
}

fn wrap(stream: Upgraded, permit: Permit) -> Compat<Corked<TokioIo<Upgraded>>> {
    Corked::new(TokioIo::new(stream), permit).compat()
}

fn yamux() -> libp2p_yamux::Config {
    let mut config = libp2p_yamux::Config::default();
    config.set_max_num_streams(MAX_STREAMS);
    config
}
