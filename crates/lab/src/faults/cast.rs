//! Which servers a run has, and their settings.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use roomstate_event::Keys;

use crate::api::Api;
use crate::misbehave::Conduct;
use crate::testbed::{Machine, Setup, Testbed};

/// How many witnesses a verifier wants while at most one server lies.
pub const THRESHOLD: usize = 2;

/// How many servers of each kind there are. They are numbered in this order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cast {
    /// They hold every room.
    pub residents: usize,
    /// They know nothing but witnesses and notaries.
    pub newcomers: usize,
    /// They are trusted as far as the settings can trust.
    pub liars: usize,
}

/// The servers of a run, once they have been started.
#[derive(Default)]
pub struct Servers {
    /// There are none if the servers run elsewhere.
    pub machines: Vec<Arc<dyn Machine>>,
    pub apis: Vec<Api>,
}

impl Cast {
    /// How many servers clients ask.
    pub fn honest(self) -> usize {
        self.residents + self.newcomers
    }

    pub fn all(self) -> usize {
        self.honest() + self.liars
    }

    pub fn newcomer_numbers(self) -> Range<usize> {
        self.residents..self.honest()
    }

    pub fn liar_numbers(self) -> Range<usize> {
        self.honest()..self.all()
    }

    /// The servers that are each other's replicas, and that are named as witnesses.
    pub fn replicas(self) -> impl Iterator<Item = usize> {
        (0..self.residents).chain(self.liar_numbers())
    }

    /// The threshold is one more than the number of liars.
    pub fn threshold(self) -> usize {
        THRESHOLD.max(self.liars + 1).min(self.residents)
    }

    /// What runs on one server. Without witnesses, a server uses the `history` basis for joins and
    /// `checkpoint` for answers. The first liar has this `conduct`, and a second vouches for it.
    pub fn setup(
        self,
        server: usize,
        names: &[String],
        has_witnesses: bool,
        conduct: Conduct,
    ) -> Setup {
        let replicas = others(names, server, self.replicas());
        let mut settings = vec![match self.newcomer_numbers().contains(&server) {
            true => format!("federation.notaries={}", others(names, server, 0..self.residents)),
            false => format!("replicas={replicas}"),
        }];
        if has_witnesses {
            settings.push(format!("witnesses.servers={replicas}"));
            settings.push(format!("witnesses.threshold={}", self.threshold()));
        }
        let liar = server.checked_sub(self.honest());
        Setup { settings, conduct: liar.map(|it| if it == 0 { conduct } else { Conduct::Vouch }) }
    }
}

impl Servers {
    /// Starts a server for each setup. All of them are given the `pinned` keys, if there are any.
    pub fn start(testbed: &dyn Testbed, setups: Vec<Setup>, pinned: Option<&Keys>) -> Result<Self> {
        let (mut servers, keys_file) = (Self::default(), testbed.folder().join("keys.json"));
        pinned.map_or(Ok(()), |keys| fs::write(&keys_file, keys.to_json()))?;
        for (server, mut setup) in setups.into_iter().enumerate() {
            setup.settings.extend(pinned.map(|_| format!("keys={}", keys_file.display())));
            let (machine, api) = testbed.install(server, &setup)?;
            machine.start()?;
            servers.machines.push(machine);
            servers.apis.push(api);
        }
        Ok(servers)
    }
}

/// The names of these servers but for one, as the value of a setting.
pub fn others(names: &[String], but: usize, servers: impl Iterator<Item = usize>) -> String {
    Vec::from_iter(servers.filter(|it| *it != but).map(|it| &*names[it])).join(",")
}
