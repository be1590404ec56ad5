//! Members at eight addresses that attack the choice of parents, from the heal on.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use roomstate_protocol::parents::Effect;

use super::gossip::Gossip;
use super::network::{Server, time_of};
use super::room::{ANCIENT, FAR_RESULTS, hostile_user};
use super::world::World;

const ADDRESSES: usize = 8;
const LENGTH: Duration = Duration::from_secs(90);

/// What the attackers send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    /// Every 2 s, each address gives one resident a merge with an ancient parent.
    AncientMerges,
    /// The same, with results that take seconds to hash.
    FarResults,
    /// Every second, each address gives one resident ten events on the same ancient parent.
    FarSiblings,
    /// Every 30 s, each resident gets another event on an ancient parent.
    BranchForEach,
    /// Every 30 s, each resident gets another merge of its parents with an ancient one.
    MergeForEach,
    /// The same, and another address builds on that, as an honest resident would.
    SecondNames,
    /// Every second, a moderator sends a ban on an ancient parent.
    EndlessBans,
}

struct Gang {
    world: Rc<World>,
    gossip: Rc<Gossip>,
}

impl Attack {
    pub(super) async fn run(self, world: Rc<World>, gossip: Rc<Gossip>) {
        let (clock, residents) = (world.clock.clone(), world.residents.len());
        let start = time_of(world.network.schedule.heal_ms.unwrap_or(0));
        let (pause_s, victims) = match self {
            Self::AncientMerges | Self::FarResults => (2, ADDRESSES),
            Self::FarSiblings => (1, ADDRESSES),
            Self::BranchForEach | Self::MergeForEach | Self::SecondNames => (30, residents),
            Self::EndlessBans => (1, 1),
        };
        let gang = Gang { world, gossip };
        clock.sleep_until(start).await;
        while clock.time() < start + LENGTH {
            (0..victims).for_each(|it| gang.strike(self, it % ADDRESSES, it * residents / victims));
            clock.sleep(Duration::from_secs(pause_s)).await;
        }
    }
}

impl Gang {
    fn strike(&self, attack: Attack, address: usize, victim: Server) {
        let (world, now) = (&self.world, self.world.clock.now());
        if !world.network.is_up(victim) {
            return;
        }
        let send = |address, parents, effect| {
            let sender = hostile_user(address, world.random().random());
            let event = world.events.borrow_mut().add(None, parents, effect, sender, now.unix_ms);
            self.gossip.publish(victim, event);
            event
        };
        let old = if attack == Attack::FarResults { FAR_RESULTS } else { ANCIENT };
        let old = world.random().random_range(old);
        match attack {
            Attack::FarSiblings => {
                (0..10).for_each(|_| _ = send(address, vec![old], Effect::Joins))
            }
            Attack::BranchForEach => _ = send(address, vec![old], Effect::Joins),
            Attack::EndlessBans => _ = send(address, vec![old], Effect::Restricts),
            _ => {
                let present = world
                    .room(victim)
                    .choose(&world.events.borrow(), |it, room| it.choose(now.time, room).to_vec());
                let merge = send(address, [present, vec![old]].concat(), Effect::Message);
                if attack == Attack::SecondNames {
                    send((address + 1) % ADDRESSES, vec![merge], Effect::Message);
                }
            }
        }
    }
}
