//! How long honest events and bans wait until a resident builds on them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use roomstate_protocol::Time;
use roomstate_protocol::parents::Effect;

use super::clock::FIRST_UNIX_MS;
use super::network::{Server, time_of};
use super::room::EventIndex;
use super::world::World;

/// So many residents are watched, this often.
const WATCHED: usize = 40;
const LOOKS: Duration = Duration::from_millis(500);
/// Until this long after the heal, events wait for backlogs and are not counted.
const HEALING: Duration = Duration::from_secs(30);

/// One event at one resident. Each time is `None` until it has come.
pub struct Wait {
    event: EventIndex,
    pub is_ban: bool,
    pub made_at: Time,
    pub resolved_at: Option<Time>,
    /// When the chosen parents first descended from it, or for an overdue ban, those of a new event.
    pub merged_at: Option<Time>,
}

/// The waits at some of the residents that are never down.
#[derive(Default)]
pub struct Waits(pub RefCell<Vec<Wait>>);

impl Waits {
    pub fn watch(world: &Rc<World>) -> Rc<Self> {
        let (this, schedule) = (Rc::<Self>::default(), &world.network.schedule);
        for server in (0..schedule.residents).step_by(schedule.residents.div_ceil(WATCHED)) {
            if schedule.faults.iter().all(|fault| fault.server != server) {
                world.clock.spawn(this.clone().watch_one(world.clone(), server));
            }
        }
        this
    }

    async fn watch_one(self: Rc<Self>, world: Rc<World>, server: Server) {
        let healed_at = time_of(world.network.schedule.heal_ms.unwrap_or(0)) + HEALING;
        let (mut open, mut seen) = (Vec::new(), 0);
        loop {
            {
                let (events, mut room) = (world.events.borrow(), world.room(server));
                let (mut waits, now) = (self.0.borrow_mut(), world.clock.time());
                for event in std::mem::replace(&mut seen, events.made().end)..seen {
                    let (made, is_held) = (events.get(event), room.log.has(event));
                    let age_ms = (made.timestamp - FIRST_UNIX_MS).max(0) as u64;
                    let made_at = Time::ZERO + Duration::from_millis(age_ms);
                    let is_ban =
                        made.effect == Effect::Restricts && !(is_held && event < events.initial);
                    if is_ban || made_at >= healed_at && !made.is_hostile() {
                        open.push(waits.len());
                        let (resolved_at, merged_at) = (None, None);
                        waits.push(Wait { event, is_ban, made_at, resolved_at, merged_at });
                    }
                }
                open.retain(|&index| {
                    let Wait { event, is_ban, resolved_at, merged_at, .. } = &mut waits[index];
                    *resolved_at = resolved_at.or(room.log.has(*event).then_some(now));
                    let longest = world.timers.parents.longest_unmerged_restriction;
                    let is_overdue =
                        *is_ban && resolved_at.is_some_and(|at| now.since(at) >= longest);
                    let is_merged = room.has_merged(*event)
                        || is_overdue && room.would_merge(now, &events, *event);
                    *merged_at = is_merged.then_some(now);
                    merged_at.is_none()
                });
            }
            world.clock.sleep(LOOKS).await;
        }
    }
}
