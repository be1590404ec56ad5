//! Which servers a room follows across its gaps.
//!
//! With `assume.administrators`, servers that know nothing of each other must choose the same one, since two
//! Synapses can have different states. So the choice rests on the room's own events, and never on a contact.

use std::collections::BTreeMap;

use roomstate_event::ServerName;

use crate::{Time, Timers};

/// No more administrators' servers are tried.
const MAX_TRIED: usize = 8;

/// All that the choice of a room's sources rests on.
#[derive(Clone, Copy)]
pub struct Candidates<'a> {
    /// This server.
    pub own: &'a ServerName,
    /// Its replicas.
    pub replicas: &'a [ServerName],
    /// The setting `assume.from`.
    pub named: &'a [ServerName],
    /// The setting `assume.administrators`.
    pub follows_administrators: bool,
    /// Whether the room names notaries. Such a room is made for verified joins, which an assumption would end.
    pub names_notaries: bool,
    /// Who leads the room.
    pub leadership: Leadership<'a>,
}

/// What is known of who leads a room.
#[derive(Clone, Copy)]
pub enum Leadership<'a> {
    /// This server has no present state of the room yet. Only the server that signed the create event is certain.
    Founder(&'a ServerName),
    /// The servers of the joined users who stand above moderators, each once, the highest first.
    Administrators(&'a [Administrator]),
}

/// The server of a joined administrator.
#[derive(Clone, Debug)]
pub struct Administrator {
    /// Its name.
    pub server: ServerName,
    /// Whether it speaks only Matrix, and so goes on across gaps by itself.
    pub speaks_only_matrix: bool,
    /// Whether it [has been absent](Absences::is_absent).
    pub is_absent: bool,
}

/// The servers that a room follows.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sources {
    /// In the order in which they are asked. The first that answers is followed.
    pub servers: Vec<ServerName>,
    /// The one of them that leads the room, and is not absent. Sends wait briefly for its gaps.
    pub leader: Option<ServerName>,
}

impl Candidates<'_> {
    /// The named servers, then the room's administrators down to the first that is not absent, then the replicas.
    pub fn choose(self) -> Sources {
        let (mut servers, mut leader) = (self.named.to_vec(), None);
        if self.follows_administrators && !self.names_notaries {
            for (server, is_absent) in self.leaders().into_iter().take(MAX_TRIED) {
                servers.push(server.clone());
                if !is_absent {
                    leader = Some(server.clone());
                    break;
                }
            }
            servers.extend_from_slice(self.replicas);
        }
        let mut chosen = Sources { servers: Vec::new(), leader };
        for server in servers {
            if server != *self.own && !chosen.servers.contains(&server) {
                chosen.servers.push(server);
            }
        }
        chosen
    }

    /// Other servers follow us once we are the highest that is not absent. So we then follow no roomstate server
    /// below us, which would only wait for us.
    fn leaders(&self) -> Vec<(&ServerName, bool)> {
        let is_ours = |server: &ServerName| server == self.own || self.replicas.contains(server);
        match self.leadership {
            Leadership::Founder(server) if is_ours(server) => Vec::new(),
            Leadership::Founder(server) => vec![(server, false)],
            Leadership::Administrators(all) => {
                let ours = all.iter().position(|it| is_ours(&it.server));
                let (above, below) = all.split_at(ours.unwrap_or(all.len()));
                let below = below.iter().filter(|it| it.speaks_only_matrix && !is_ours(&it.server));
                above.iter().chain(below).map(|it| (&it.server, it.is_absent)).collect()
            }
        }
    }
}

/// What came of asking a source for its forward extremities.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Contact {
    /// It has answered, if only with a refusal.
    Answered,
    /// It was not reached.
    Unreachable,
    /// It says that it does not hold the room, as a member does, or a Synapse whose last user has left.
    HasNoCopy,
}

/// Which of one room's sources give no answers.
#[derive(Debug, Default)]
pub struct Absences(BTreeMap<ServerName, Absence>);

#[derive(Debug)]
struct Absence {
    since: Time,
    last_asked: Time,
    has_no_copy: bool,
}

impl Absences {
    /// Notes one request. Two failures that lie far apart say nothing of the time between them.
    pub fn note(&mut self, server: &ServerName, contact: Contact, now: Time) {
        self.0.retain(|_, it| it.is_current(now));
        let earlier = self.0.remove(server);
        if contact != Contact::Answered {
            let since = earlier.map_or(now, |it| it.since);
            let has_no_copy = contact == Contact::HasNoCopy;
            self.0.insert(server.clone(), Absence { since, last_asked: now, has_no_copy });
        }
    }

    /// Whether a server has no copy, or has been unreachable for so long that the next administrator counts. An
    /// earlier change would follow an administrator whom the absent one has just removed.
    pub fn is_absent(&self, server: &ServerName, now: Time) -> bool {
        self.0.get(server).filter(|it| it.is_current(now)).is_some_and(|it| {
            it.has_no_copy || it.last_asked.since(it.since) >= Timers::DEFAULT.matrix.source_absence
        })
    }
}

impl Absence {
    /// A server that has been absent for long stays so until it answers.
    fn is_current(&self, now: Time) -> bool {
        let timers = &Timers::DEFAULT.matrix;
        now.since(self.last_asked) <= timers.gap_descent
            || self.last_asked.since(self.since) >= timers.source_absence
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn names(text: &str) -> Vec<ServerName> {
        text.split_whitespace().map(ServerName::from).collect()
    }

    /// We are `us`. Servers whose names begin with `s` speak only Matrix, and `?` marks an absent one.
    fn choose(settings: &str, named: &str, replicas: &str, room: &str) -> Sources {
        let administrator = |it: &str| Administrator {
            server: it.trim_end_matches('?').into(),
            speaks_only_matrix: it.starts_with('s'),
            is_absent: it.ends_with('?'),
        };
        let all = Vec::from_iter(room.split_whitespace().map(administrator));
        let candidates = Candidates {
            own: &"us".into(),
            replicas: &names(replicas),
            named: &names(named),
            follows_administrators: settings.contains("on"),
            names_notaries: settings.contains("notaries"),
            leadership: match settings.contains("joining") {
                true => Leadership::Founder(&all[0].server),
                false => Leadership::Administrators(&all),
            },
        };
        candidates.choose()
    }

    #[test]
    fn a_room_follows_the_named_servers_then_its_highest_administrator_then_the_replicas() {
        // Settings, `assume.from`, replicas, administrators; the sources, and their leader.
        for (settings, named, replicas, room, servers, leader) in [
            ("off", "", "twin", "s1 r1", "", ""),
            ("off joining", "", "", "s1", "", ""),
            ("off", "s2 us twin", "twin", "s1", "s2 twin", ""),
            ("on notaries", "", "twin", "s1", "", ""),
            ("on notaries joining", "", "", "s1", "", ""),
            ("on notaries", "s2", "", "s1", "s2", ""),
            ("on", "", "", "", "", ""),
            ("on", "", "", "s1 s2", "s1", "s1"),
            ("on", "", "", "r1 s1", "r1", "r1"),
            ("on", "", "", "r1 us s1", "r1", "r1"),
            ("on", "s2", "twin", "s1", "s2 s1 twin", "s1"),
            ("on", "s1", "", "s1 s2", "s1", "s1"),
            ("on", "", "", "us", "", ""),
            ("on", "", "", "us r1 s1 s2", "s1", "s1"),
            ("on", "", "us twin", "twin r1 s1", "s1 twin", "s1"),
            ("on", "", "", "s1? r1 s2", "s1 r1", "r1"),
            ("on", "", "", "r1? us r2 s1? s2", "r1 s1 s2", "s2"),
            ("on", "", "", "s1? s2?", "s1 s2", ""),
            ("on", "", "", "a? b? c? d? e? f? g? h? s1", "a b c d e f g h", ""),
            ("on joining", "s2", "twin", "s1?", "s2 s1 twin", "s1"),
            ("on joining", "", "twin", "twin", "twin", ""),
            ("on joining", "", "", "us", "", ""),
        ] {
            let expected = Sources { servers: names(servers), leader: names(leader).pop() };
            assert_eq!(choose(settings, named, replicas, room), expected, "{settings}: {room}");
        }
    }

    #[test]
    fn a_server_is_absent_without_a_copy_or_after_an_hour_of_failures() {
        use Contact::*;
        let an_hour = Vec::from_iter((0..=60).map(|minute| (minute, Unreachable)));
        for (requests, minute, expected) in [
            (vec![(0, Unreachable)], 61, false),
            (vec![(0, Unreachable), (61, Unreachable)], 61, false),
            (an_hour[1..].to_vec(), 60, false),
            (an_hour.clone(), 60, true),
            ([&an_hour[..], &[(900, Unreachable)]].concat(), 900, true),
            ([&an_hour[..], &[(61, Answered), (62, Unreachable)]].concat(), 62, false),
            (vec![(0, HasNoCopy)], 1, true),
            (vec![(0, HasNoCopy), (1, Unreachable)], 1, false),
        ] {
            let at = |minute: u64| Time::ZERO + Duration::from_secs(60 * minute);
            let (mut absences, server) = (Absences::default(), "s".into());
            requests.iter().for_each(|it| absences.note(&server, it.1, at(it.0)));
            assert_eq!(absences.is_absent(&server, at(minute)), expected, "{requests:?}");
        }
    }
}
