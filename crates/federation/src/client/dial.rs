//! The one place that chooses outbound addresses and opens TCP connections, so the one place that
//! has to refuse private addresses and obey the proxy.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::ClientError;
use super::dns::Dns;
use crate::addresses::canonical;

const MAX_ADDRESSES: usize = 4;
/// The head start of each address over the next one (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);
/// How often a further attempt to connect is made beside one that has no answer.
const REDIAL: Duration = Duration::from_secs(1);
const MAX_PROXY_REPLY_BYTES: usize = 4096;

pub(super) struct Dialer {
    pub allow_private_addresses: bool,
    pub proxy: Option<Proxy>,
    pub dns: Dns,
}

impl Dialer {
    /// Connects to the very addresses that were checked, so a second DNS answer changes nothing.
    ///
    /// If it `redials`, a path that comes back is found sooner than by TCP's growing pauses. That adds
    /// nothing to a busy server's work, since its kernel answers the first attempt.
    pub async fn dial(
        &self,
        addresses: &[SocketAddr],
        redials: bool,
    ) -> Result<(TcpStream, IpAddr), ClientError> {
        let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
        loop {
            attempts.extend(untried.next().map(|it| self.dial_address(*it, redials)));
            let outcome = match untried.len() {
                0 => Ok(attempts.next().await),
                _ => timeout(HEAD_START, attempts.next()).await,
            };
            match outcome {
                Ok(Some(Err(_))) if untried.len() + attempts.len() > 0 => {}
                Ok(outcome) => return outcome.unwrap_or(Err(ClientError::PrivateAddress)),
                Err(_) => {}
            }
        }
    }

    /// The first few of a host's addresses that we may connect to. Those to which this machine has no route come last.
    pub async fn addresses(&self, host: &str, port: u16) -> std::io::Result<Vec<SocketAddr>> {
        let found = self.dns.addresses(host).await?.into_iter();
        let allowed = found.filter(|it| self.allow_private_addresses || is_public(*it));
        let mut addresses =
            Vec::from_iter(allowed.map(|ip| SocketAddr::new(ip, port)).take(2 * MAX_ADDRESSES));
        if self.proxy.is_none() && addresses.iter().any(|it| it.is_ipv4() != addresses[0].is_ipv4())
        {
            addresses.sort_by_cached_key(|it| !has_route(*it));
        }
        addresses.truncate(MAX_ADDRESSES);
        Ok(addresses)
    }

    async fn dial_address(
        &self,
        address: SocketAddr,
        redials: bool,
    ) -> Result<(TcpStream, IpAddr), ClientError> {
        let connect = || async {
            match &self.proxy {
                Some(proxy) => proxy.tunnel(address).await,
                None => Ok(TcpStream::connect(address).await?),
            }
        };
        let again = async {
            sleep(REDIAL).await;
            loop {
                if let Ok(outcome) = timeout(REDIAL, connect()).await {
                    return outcome;
                }
            }
        };
        let stream = tokio::select! {
            biased;
            outcome = connect() => outcome?,
            Ok(stream) = again, if redials => stream,
        };
        if !crate::descriptors::Reach::Own.covers(&stream) {
            return Err(ClientError::Unreachable(
                "this server has too few file descriptors".into(),
            ));
        }
        stream.set_nodelay(true)?;
        Ok((stream, address.ip()))
    }
}

/// An HTTP proxy that opens tunnels with `CONNECT`.
pub(super) struct Proxy {
    address: String,
    /// A whole header line, or nothing.
    authorization: String,
}

impl Proxy {
    /// Reads `http://[user:password@]host:port`.
    pub fn parse(url: &str) -> Option<Self> {
        let rest = url.strip_prefix("http://")?.trim_end_matches('/');
        let (authorization, address) = match rest.rsplit_once('@') {
            Some((credentials, address)) => {
                let credentials: Vec<u8> =
                    percent_encoding::percent_decode_str(credentials).collect();
                (
                    format!("Proxy-Authorization: Basic {}\r\n", STANDARD.encode(credentials)),
                    address,
                )
            }
            None => (String::new(), rest),
        };
        crate::HostPort::parse(address)?.port?;
        Some(Self { address: address.to_owned(), authorization })
    }

    async fn tunnel(&self, target: SocketAddr) -> Result<TcpStream, ClientError> {
        let mut stream = TcpStream::connect(&self.address).await?;
        let request =
            format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{}\r\n", self.authorization);
        stream.write_all(request.as_bytes()).await?;
        // In TLS the client speaks first, so nothing follows the reply.
        let mut reply = Vec::with_capacity(256);
        while !reply.ends_with(b"\r\n\r\n") && reply.len() < MAX_PROXY_REPLY_BYTES {
            if stream.read_buf(&mut reply).await? == 0 {
                break;
            }
        }
        let reply = String::from_utf8_lossy(&reply);
        let status_line = reply.lines().next().unwrap_or("nothing");
        match status_line.split(' ').nth(1) {
            Some("200") => Ok(stream),
            _ => Err(ClientError::Unreachable(format!("the proxy said {status_line}"))),
        }
    }
}

/// Asks the kernel, which sends nothing for this.
fn has_route(address: SocketAddr) -> bool {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind((any, 0)).and_then(|it| it.connect(address)).is_ok()
}

/// Whether the address belongs to the open internet.
fn is_public(address: IpAddr) -> bool {
    match canonical(address) {
        IpAddr::V4(v4) => {
            let special = matches!(
                v4.octets(),
                [0 | 224.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..]
            );
            let local = v4.is_private() || v4.is_loopback() || v4.is_link_local();
            !(special || local || v4.is_documentation())
        }
        // Global unicast, without Teredo and 6to4, which can wrap a private IPv4 address.
        IpAddr::V6(v6) => match v6.segments() {
            [0x2001, 0 | 0xdb8, ..] | [0x2002, ..] => false,
            [first, ..] => (0x2000..0x4000).contains(&first),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_addresses_are_told_from_public_ones() {
        let private = "127.0.0.1 10.1.2.3 172.16.0.1 192.168.1.1 169.254.169.254 100.64.0.1 \
            0.0.0.0 224.0.0.1 255.255.255.255 ::1 :: fe80::1 fd00::1 ::ffff:10.0.0.1 \
            64:ff9b::a00:1 64:ff9b::7f00:1 64:ff9b:1::102:304 64:ff9b::1:102:304 2002:a00:1::";
        for address in private.split_whitespace() {
            assert!(!is_public(address.parse().unwrap()), "{address}");
        }
        for address in [
            "1.2.3.4",
            "100.128.0.1",
            "172.32.0.1",
            "2a00::1",
            "::ffff:1.2.3.4",
            "64:ff9b::102:304",
        ] {
            assert!(is_public(address.parse().unwrap()), "{address}");
        }
    }
}
