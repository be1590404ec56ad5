//! The partial world: what is known of a room from some anchors, and the steps taken from there.
//!
//! A seal becomes known in four ways only: from an anchor, from the record of a known seal, from a
//! leaf under a known closure root, or from a step.

pub(super) mod reading;

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{
    Edges, Event, Facts, Link, Record, Roots, apply, closure_path, resolve, step,
};
use roomstate_rules::{AuthFields, Key, Names};
use roomstate_trie::{Hash, get};

use self::reading::Tries;
use super::transcript::{Source, TrieLeaf};
use super::{Cited, MAX_INVITE_KEYS, MAX_NAMED};
use crate::invalid::require;
use crate::{Invalid, RoomRef};

/// With the largest offers, so many invites take about as many checks as [`MAX_INVITE_KEYS`].
const MAX_UNNAMED_INVITES: usize = 12;

pub(super) struct Partial<'a> {
    pub room: &'a RoomRef,
    pub names: Names,
    pub tries: Tries<'a>,
    pub events: Vec<Known>,
    numbers: HashMap<EventId, Event>,
    /// By their parents in the order of IDs, the resolutions that are known.
    resolutions: HashMap<Vec<EventId>, Roots>,
    /// For each state that was worked out after an event, the first such event.
    pub owners: HashMap<Roots, EventId>,
    /// What has been asked of [`Self::is_clear_of_settings`], with the answers.
    pub cleared: HashMap<Cited, bool>,
    /// The events in the lists of citers behind those answers. No others descend from what is
    /// clear.
    pub listed: HashSet<Event>,
    /// How much of [`MAX_INVITE_KEYS`] is used up.
    pub invite_keys: usize,
    /// If the source names the signers of invites: how often one without a signer has been read.
    pub unnamed_invites: Option<usize>,
}

/// What is known of one event.
pub(super) struct Known {
    pub id: EventId,
    seal: Option<Hash>,
    /// The root of a closure in which to look for the seal, should it be needed.
    pub closure: Option<Hash>,
    body: Option<(AuthFields, i64)>,
    sealed: Option<Sealed>,
    after: Option<Roots>,
}

/// An event's record, in this world's numbers.
pub(super) struct Sealed {
    pub accepted: bool,
    pub before: Roots,
    pub key: Option<Key>,
    pub facts: Facts,
    pub edges: Edges,
}

impl<'a> Partial<'a> {
    /// A world that knows the room's create event, and no seals.
    pub fn new(room: &'a RoomRef, source: &'a mut dyn Source) -> Result<Self, Invalid> {
        let create =
            source.event(&room.create).ok_or(Invalid::Incomplete("the create event".into()))?;
        room.check(&create)?;
        let mut world = Self {
            room,
            names: Names::default(),
            tries: Tries::new(source),
            events: Vec::new(),
            numbers: HashMap::new(),
            resolutions: HashMap::new(),
            owners: HashMap::new(),
            cleared: HashMap::new(),
            listed: HashSet::new(),
            invite_keys: 0,
            unnamed_invites: None,
        };
        world.take_body(&create)?;
        Ok(world)
    }

    pub fn number(&mut self, id: &EventId) -> Event {
        *self.numbers.entry(*id).or_insert_with(|| {
            self.events.push(Known {
                id: *id,
                seal: None,
                closure: None,
                body: None,
                sealed: None,
                after: None,
            });
            Event::from_index(self.events.len() - 1)
        })
    }

    /// Takes a seal as true.
    pub fn learn(&mut self, link: Link) -> Result<Event, Invalid> {
        if self.events.len() > MAX_NAMED {
            return Err(Invalid::TooCostly);
        }
        let event = self.number(&link.id);
        let known = *self.events[event.index()].seal.get_or_insert(link.seal);
        if known == link.seal { Ok(event) } else { Err(Invalid::Contradiction(link.id)) }
    }

    /// Takes a resolution as true.
    pub fn assume(&mut self, parents: &[Link], roots: Roots) {
        self.resolutions.insert(parents.iter().map(|parent| parent.id).collect(), roots);
    }

    /// Opens the record of an event whose seal is known, which makes its parents' seals known.
    pub fn follow(&mut self, id: &EventId) -> Result<(), Invalid> {
        let event = self.number(id);
        self.sealed(event).map(drop)
    }

    /// Takes the step to an event, which makes its seal known.
    pub fn step(&mut self, pdu: &Pdu) -> Result<(), Invalid> {
        let (event, auth_fields) = self.take_body(pdu)?;
        let create = self.room.create;
        let edges = Edges::of(pdu, create, |id| Ok::<_, Invalid>(self.number(id)))?;
        if let Some(claimed) = &self.events[event.index()].sealed
            && (&claimed.edges.prev, &claimed.edges.auth) != (&edges.prev, &edges.auth)
        {
            return Err(Invalid::Contradiction(pdu.id()));
        }
        let outcome = step(self, &auth_fields, &edges)?;
        let key = pdu.state_key().map(|state_key| (pdu.event_type(), state_key));
        let record = Record::of(pdu.id(), key, &edges, &outcome, |event| self.link(event))?;
        self.take_record(event, &record)
    }

    /// An event with its seal.
    pub fn link(&mut self, event: Event) -> Result<Link, Invalid> {
        if self.events[event.index()].seal.is_none() {
            self.sealed(event)?;
        }
        let Known { id, seal, .. } = self.events[event.index()];
        Ok(Link { id, seal: seal.ok_or(Invalid::Unanchored(id))? })
    }

    /// The resolution of the states after `events`.
    pub fn resolution(&mut self, events: &[Event]) -> Result<Roots, Invalid> {
        let mut ids: Vec<_> = events.iter().map(|event| self.events[event.index()].id).collect();
        ids.sort_unstable();
        if let Some(&roots) = self.resolutions.get(&ids) {
            return Ok(roots);
        }
        let states =
            events.iter().map(|&event| self.after(event)).collect::<Result<Vec<_>, _>>()?;
        let Some((&first, others)) = states.split_first() else { return Ok(Roots::default()) };
        let roots = resolve(self, first, others)?;
        self.resolutions.insert(ids, roots);
        Ok(roots)
    }

    /// An event's auth fields and timestamp. Its ID vouches for them.
    pub fn body(&mut self, event: Event) -> Result<(AuthFields, i64), Invalid> {
        let Known { id, body, .. } = &self.events[event.index()];
        if let Some(body) = body {
            return Ok(body.clone());
        }
        let pdu = self
            .tries
            .source
            .event(id)
            .ok_or_else(|| Invalid::Incomplete(format!("the event {id}")))?;
        Ok((self.take_body(&pdu)?.1, pdu.origin_server_ts()))
    }

    /// Counts the signature checks that reading an event may lead to, and refuses if they are too many.
    ///
    /// An invite whose signer is known costs none. Only the one step of a fraud proof is checked without
    /// being read, so there it is enough to count the other invites.
    pub fn count_invite_keys(&mut self, event: Event, read: &AuthFields) -> Result<(), Invalid> {
        self.invite_keys = self.invite_keys.saturating_add(read.invite_keys_offered());
        if let Some(unnamed) = &mut self.unnamed_invites
            && read.redeems_invite()
            && read.invite_signer().is_none()
        {
            match self.tries.source.invite_signer(&self.events[event.index()].id) {
                Some(key) => require(read.try_invite_signer(key), "an invite has another signer")?,
                None => *unnamed += 1,
            }
        }
        let has_few_unnamed = self.unnamed_invites.is_some_and(|it| it <= MAX_UNNAMED_INVITES);
        let is_affordable = self.invite_keys <= MAX_INVITE_KEYS || has_few_unnamed;
        if is_affordable { Ok(()) } else { Err(Invalid::TooCostly) }
    }

    /// An event's record. Its seal vouches for it.
    pub fn sealed(&mut self, event: Event) -> Result<&Sealed, Invalid> {
        self.tries.count_read()?;
        let Known { id, closure, .. } = self.events[event.index()];
        if self.events[event.index()].sealed.is_none() {
            let record = self
                .tries
                .source
                .record(&id)
                .ok_or_else(|| Invalid::Incomplete(format!("the record of {id}")))?;
            // The record says where in the closure to look. If it lies, nothing is found there.
            // Look even if another seal is known: the closure then contradicts whoever gave that.
            let seal = Some(record.seal());
            if let Some(closure) = closure.filter(|_| self.events[event.index()].seal != seal) {
                let key = self.key_of(&record);
                self.count_under(closure, key, &id)?;
            }
            if self.events[event.index()].seal != seal {
                return Err(Invalid::Unanchored(id));
            }
            self.take_record(event, &record)?;
        }
        self.events[event.index()].sealed.as_ref().ok_or(Invalid::Unanchored(id))
    }

    /// An event's count in the closure with this root. If it is there, its seal becomes known.
    pub fn count_under(
        &mut self,
        closure: Hash,
        key: Option<Key>,
        id: &EventId,
    ) -> Result<u32, Invalid> {
        let leaf = get(self.tries.begin(), closure, &closure_path(key, id))?;
        Ok(self.closure_leaf(leaf)?.map_or(0, |(_, count)| count))
    }

    /// Takes in a leaf that was found under a known closure root.
    pub fn closure_leaf(
        &mut self,
        leaf: Option<TrieLeaf>,
    ) -> Result<Option<(Event, u32)>, Invalid> {
        let Some(TrieLeaf::Closure(_, leaf)) = leaf else { return Ok(None) };
        Ok(Some((self.learn(Link { id: leaf.id, seal: leaf.seal })?, leaf.count)))
    }

    fn after(&mut self, event: Event) -> Result<Roots, Invalid> {
        if let Some(after) = self.events[event.index()].after {
            return Ok(after);
        }
        let &Sealed { accepted, before, key, .. } = self.sealed(event)?;
        let after = apply(self, before, key.filter(|_| accepted).map(|key| (key, Some(event))))?;
        self.owners.entry(after).or_insert(self.events[event.index()].id);
        Ok(*self.events[event.index()].after.insert(after))
    }

    fn take_body(&mut self, pdu: &Pdu) -> Result<(Event, AuthFields), Invalid> {
        self.room.check_copy(pdu)?;
        let (event, auth_fields) =
            (self.number(&pdu.id()), AuthFields::of(pdu, self.room.create, &mut self.names));
        self.events[event.index()].body = Some((auth_fields.clone(), pdu.origin_server_ts()));
        Ok((event, auth_fields))
    }

    fn take_record(&mut self, event: Event, record: &Record) -> Result<(), Invalid> {
        self.learn(record.link())?;
        let mut learn = |link: &Link| self.learn(*link);
        let edges = Edges {
            prev: record.prev.iter().map(&mut learn).collect::<Result<_, _>>()?,
            auth: record.auth.iter().map(&mut learn).collect::<Result<_, _>>()?,
        };
        let facts = Facts {
            height: record.height,
            power_levels: record.power_levels.as_ref().map(&mut learn).transpose()?,
            depth: record.depth,
            skip: record.skip.as_ref().map(&mut learn).transpose()?,
        };
        let sealed = Sealed {
            accepted: record.accepted,
            before: record.before,
            key: self.key_of(record),
            facts,
            edges,
        };
        self.events[event.index()].sealed = Some(sealed);
        Ok(())
    }

    fn key_of(&mut self, record: &Record) -> Option<Key> {
        record.key.as_ref().map(|(event_type, state_key)| self.names.key(event_type, state_key))
    }
}
