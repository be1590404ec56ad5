//! Server access control lists: the content of `m.room.server_acl`.

use roomstate_event::json;
use roomstate_federation::HostPort;

/// Whether the list lets a server take part. Ports and case play no role.
pub fn allows(content: &str, server: &str) -> bool {
    let Some(name) = HostPort::parse(server) else { return false };
    if name.ip().is_some() && json::get(content, "allow_ip_literals") == Some("false") {
        return false;
    }
    let listed = |list: &str| {
        let patterns = json::get(content, list).into_iter().flat_map(json::elements);
        patterns.filter_map(json::string).any(|glob| matches(glob.as_bytes(), name.host.as_bytes()))
    };
    !listed("deny") && listed("allow")
}

/// `*` stands for any characters and `?` for one. Only the last `*` is ever backtracked to.
fn matches(glob: &[u8], text: &[u8]) -> bool {
    let (mut in_glob, mut in_text, mut last_star) = (0, 0, None);
    while in_text < text.len() {
        match (glob.get(in_glob), last_star) {
            (Some(b'*'), _) => {
                in_glob += 1;
                last_star = Some((in_glob, in_text));
            }
            (Some(wanted), _) if *wanted == b'?' || wanted.eq_ignore_ascii_case(&text[in_text]) => {
                (in_glob, in_text) = (in_glob + 1, in_text + 1);
            }
            (_, Some((after_star, covered_to))) => {
                (in_glob, in_text) = (after_star, covered_to + 1);
                last_star = Some((in_glob, in_text));
            }
            (_, None) => return false,
        }
    }
    glob[in_glob..].iter().all(|rest| *rest == b'*')
}

#[cfg(test)]
mod tests {
    use super::allows;

    #[test]
    fn deny_beats_allow_and_the_default_is_no() {
        let acl = r#"{"allow":["*.org","h?.net",7,"1.*"],"allow_ip_literals":false,"deny":["*evil*.org"]}"#;
        for server in ["a.org", "A.ORG:8448", "a.org.org", "h1.net"] {
            assert!(allows(acl, server), "{server}");
        }
        for server in ["org", "a.org.net", "h12.net", "very.EVIL.org", "evil.org:1", "1.2.3.4"] {
            assert!(!allows(acl, server), "{server}");
        }
        assert!(allows(r#"{"allow":["*"]}"#, "[::1]:8448"));
        assert!(!allows("{}", "a.org"));
        assert!(!allows(r#"{"allow":"*"}"#, "a.org"));
    }
}
