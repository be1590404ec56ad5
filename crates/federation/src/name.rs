//! Server names.

/// A server name taken apart: `host` or `host:port`, with an IPv6 host in brackets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostPort<'a> {
    /// A DNS name or an IP address, as written.
    pub host: &'a str,
    /// The port, if the name has one.
    pub port: Option<u16>,
}

impl<'a> HostPort<'a> {
    /// Follows the spec's grammar, so a valid name is safe in a URL and in a header.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (host, port) = match name.rsplit_once(':') {
            Some((host, port)) if !name.ends_with(']') => {
                (port.len() <= 5 && port.bytes().all(|byte| byte.is_ascii_digit())).then_some(())?;
                (host, Some(port.parse().ok()?))
            }
            _ => (name, None),
        };
        let valid = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(address) => address.parse::<std::net::Ipv6Addr>().is_ok(),
            None => host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-.".contains(&byte)),
        };
        (valid && (1..=255).contains(&host.len())).then_some(Self { host, port })
    }

    /// The host without an IPv6 address's brackets.
    pub fn bare_host(&self) -> &'a str {
        self.host.trim_start_matches('[').trim_end_matches(']')
    }

    /// The host's address, if it is a literal one.
    pub fn ip(&self) -> Option<std::net::IpAddr> {
        self.bare_host().parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_follow_the_grammar() {
        let parts = |name| HostPort::parse(name).map(|name| (name.bare_host(), name.port));
        assert_eq!(parts("example.org"), Some(("example.org", None)));
        assert_eq!(parts("127.0.0.1:8448"), Some(("127.0.0.1", Some(8448))));
        assert_eq!(parts("[::1]"), Some(("::1", None)));
        assert_eq!(parts("[::1]:80"), Some(("::1", Some(80))));
        for bad in ["", ":80", "a:", "a:+1", "a:99999", "::1", "a/b", "a@b", "a\r\nb", "[a]"] {
            assert_eq!(parts(bad), None, "{bad:?}");
        }
    }

    #[test]
    fn a_port_has_at_most_five_digits() {
        assert!(HostPort::parse("a:08448").is_some() && HostPort::parse("a:008448").is_none());
    }
}
