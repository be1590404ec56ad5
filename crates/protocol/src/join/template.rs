//! `make_join` with roomstate's additions, and the event that is made of its answer.

use roomstate_certificate::{At, Policy, Signed};
use roomstate_event::json::{self, Raw};
use roomstate_event::{
    EventId, Pdu, RoomId, RoomVersion, ServerName, SigningKey, Template, base64, is_user_of,
};
use serde::{Deserialize, Serialize};

use super::Failure;
use crate::keys::NotaryFamilies;
use crate::lost_names::content_on_template;

/// The field of a join's content that names who vouches for it in a restricted room.
pub const AUTHORISER: &str = "join_authorised_via_users_server";
/// How many other residents a server names, and how many of those are tried.
pub const MAX_REFERRALS: usize = 3;
/// How many of its witnesses a newcomer names to a resident.
pub const MAX_WITNESSES_NAMED: usize = 16;
/// The size of the largest [`TemplateResponse`].
pub const MAX_TEMPLATE_BYTES: usize = 256 << 10;
const MAX_USER_ID_BYTES: usize = 255;

/// What a newcomer adds to the query of `make_join`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TemplateQuery {
    /// `witness`, repeated: the newcomer's witnesses.
    pub witnesses: Vec<ServerName>,
    /// `threshold`: how many of them must sign.
    pub threshold: usize,
    /// `signed`: too few of them answer the newcomer, so it wants parents that they have signed.
    pub wants_signed: bool,
}

/// The answer to `make_join`, `make_knock` or `make_leave`. Only the first two fields are Matrix's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemplateResponse {
    /// The room's version.
    pub room_version: RoomVersion,
    /// The event, without hashes and signatures.
    pub event: Raw,
    /// About how many events the room has. A server that does not run roomstate leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub events: Option<usize>,
    /// How many entries the state before the event has, if the server says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub entries: Option<u64>,
    /// Other residents, the nearest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub residents: Vec<ServerName>,
    /// The room's create event as JSON, which names the room's notaries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub create: Option<String>,
    /// Statements of the newcomer's witnesses on the event's parents, each in base64.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub statements: Vec<String>,
    /// The appointments of further notaries, and notarised key documents of those witnesses, since
    /// some cannot be asked for their keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_documents: Vec<String>,
}

/// A membership event that one of our users could sign. Only its place in the history is another
/// server's choice, and in a restricted room which of that server's users vouches for it.
#[derive(Clone, Debug)]
pub struct JoinTemplate {
    /// The event, unsigned and without a time.
    event: Pdu,
    /// About how many events its proposer says that the room has, if it runs roomstate.
    pub events: Option<usize>,
    /// Other residents that its proposer names.
    pub residents: Vec<ServerName>,
    /// The room's notaries, if they may be its witnesses. The driver fills this in, once it has tied
    /// them to the room's ID.
    pub notaries: Option<Policy>,
    /// Which of those count as one.
    pub families: NotaryFamilies,
}

#[derive(Deserialize)]
struct Offered {
    room_id: RoomId,
    sender: String,
    #[serde(rename = "type")]
    event_type: String,
    state_key: String,
    content: OfferedContent,
    prev_events: Vec<EventId>,
    auth_events: Vec<EventId>,
    depth: u64,
}

#[derive(Deserialize)]
struct OfferedContent {
    membership: String,
    join_authorised_via_users_server: Option<Raw>,
}

impl TemplateQuery {
    /// The query's parameters.
    pub fn to_pairs(&self) -> Vec<(&'static str, String)> {
        let witnesses = self.witnesses.iter().take(MAX_WITNESSES_NAMED);
        let mut pairs = Vec::from_iter(witnesses.map(|name| ("witness", name.to_string())));
        pairs.extend((self.threshold > 0).then(|| ("threshold", self.threshold.to_string())));
        pairs.extend(self.wants_signed.then(|| ("signed", "true".into())));
        pairs
    }

    /// The residents to name in the answer, given a way to draw so many `near` ones. The newcomer knows
    /// its witnesses already, and needs others, since the sender of a join does not count as a witness.
    pub fn referrals(&self, mut near: impl FnMut(usize) -> Vec<ServerName>) -> Vec<ServerName> {
        let mut names = Vec::new();
        for name in [0, self.witnesses.len()].into_iter().flat_map(|it| near(MAX_REFERRALS + it)) {
            if !self.witnesses.contains(&name) && !names.contains(&name) {
                names.push(name);
            }
            if names.len() == MAX_REFERRALS {
                break;
            }
        }
        names
    }

    /// Reads a query, and passes over what it does not understand.
    pub fn from_pairs(pairs: &[(String, String)]) -> Self {
        let all = |name| pairs.iter().filter(move |it| it.0 == name).map(|it| it.1.as_str());
        let mut witnesses =
            Vec::from_iter(all("witness").take(MAX_WITNESSES_NAMED).map(Into::into));
        witnesses.sort_unstable();
        witnesses.dedup();
        Self {
            witnesses,
            threshold: all("threshold").find_map(|it| it.parse().ok()).unwrap_or(0),
            wants_signed: all("signed").any(|it| it == "true"),
        }
    }
}

impl TemplateResponse {
    /// The event that `user` would sign on this template from `proposer`. `content` is canonical
    /// JSON with the `membership` that was asked for, and whatever else the user wants to say.
    pub fn template_for(
        &self,
        proposer: &str,
        (room_id, user): (&str, &str),
        content: &str,
    ) -> Result<JoinTemplate, Failure> {
        let invalid = |why: &str| Failure::Invalid(format!("the template {why}"));
        let offered: Offered =
            json::from_str(self.event.get()).map_err(|_| invalid("is no event"))?;
        let membership = json::get(content, "membership").and_then(json::string);
        let is_asked = (&*offered.room_id, &*offered.sender, &*offered.state_key)
            == (room_id, user, user)
            && offered.event_type == "m.room.member"
            && Some(&*offered.content.membership) == membership.as_deref();
        if !is_asked || offered.prev_events.is_empty() {
            return Err(invalid("is not the membership that was asked for"));
        }
        let may_have_authoriser =
            offered.content.membership == "join" && self.room_version.restricted_joins();
        let named =
            offered.content.join_authorised_via_users_server.filter(|_| may_have_authoriser);
        let is_proposers =
            |user: &str| user.len() <= MAX_USER_ID_BYTES && is_user_of(proposer, user);
        // A join cites the power levels and the join rules, and the create event unless the room's ID stands for it.
        let settings = if self.room_version.room_id_is_create_id() { 2 } else { 3 };
        let content = content_on_template(content, &offered.auth_events, settings);
        let content = match named.as_ref().and_then(|user| json::string(user.get())) {
            Some(user) if is_proposers(&user) => {
                json::with_member(&content, AUTHORISER, &json::quoted(&user))
            }
            _ => content,
        };
        let event = Template {
            room_id: offered.room_id.to_string(),
            sender: offered.sender,
            event_type: offered.event_type,
            state_key: Some(offered.state_key),
            content,
            prev_events: offered.prev_events,
            auth_events: offered.auth_events,
            depth: offered.depth,
            origin_server_ts: 0,
        };
        let event = event.build(self.room_version).map_err(|_| invalid("makes no valid event"))?;
        Ok(JoinTemplate {
            event,
            events: self.events,
            residents: self.residents.clone(),
            notaries: None,
            families: NotaryFamilies::default(),
        })
    }

    /// The create event, if the room's ID is its hash. In any other room, a contact could make one up.
    pub fn bound_create_event(&self, room_id: &str) -> Option<Pdu> {
        let create = self.create.as_ref().filter(|_| self.room_version.room_id_is_create_id())?;
        let create = Pdu::parse(create.as_bytes(), self.room_version).ok()?;
        (create.is_create() && create.room_id() == room_id).then_some(create)
    }

    /// Those of the witnesses' statements that can be decoded. Nothing in them has been checked.
    pub fn kept_statements(&self) -> Vec<Signed> {
        let decode = |text: &String| Signed::from_bytes(&base64::decode(text)?).ok();
        self.statements.iter().take(MAX_WITNESSES_NAMED).filter_map(decode).collect()
    }
}

impl JoinTemplate {
    /// The event with its time, its `origin` and our signature.
    pub fn sign(&self, unix_ms: i64, key: &SigningKey) -> Result<Pdu, Failure> {
        let event = &self.event;
        let template = Template {
            room_id: event.room_id().into(),
            sender: event.sender().into(),
            event_type: event.event_type().into(),
            state_key: event.state_key().map(Into::into),
            content: event.content().into(),
            prev_events: event.prev_events().into(),
            auth_events: event.auth_events().into(),
            depth: event.depth(),
            origin_server_ts: unix_ms,
        };
        let event = template.build_with_origin(event.version(), key.server());
        event.and_then(|it| it.try_sign(key)).map_err(|error| Failure::Invalid(error.to_string()))
    }

    pub(super) fn parents(&self) -> At {
        parents_of(&self.event)
    }

    /// Whether the event also needs its proposer's signature, so that no other server can take it.
    pub(super) fn has_authoriser(&self) -> bool {
        self.event.required_signers().count() > 1
    }

    /// Whether signing it would give `join` again, but for the time and the user's own words.
    pub(super) fn is_place_of(&self, join: &Pdu) -> bool {
        self.parents() == parents_of(join) && auth_fields(&self.event) == auth_fields(join)
    }

    /// Whether the two agree in all that witnesses' statements on the parents do not cover.
    pub(super) fn has_auth_of(&self, other: &Self) -> bool {
        auth_fields(&self.event) == auth_fields(&other.event)
    }
}

pub(super) fn parents_of(event: &Pdu) -> At {
    At::heads(event.prev_events().iter().copied())
}

fn auth_fields(event: &Pdu) -> (RoomVersion, Option<&str>, Vec<EventId>) {
    let mut auth_events = event.auth_events().to_vec();
    auth_events.sort_unstable();
    (event.version(), json::get(event.content(), AUTHORISER), auth_events)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::join::tests::id;

    const USER: &str = "@ada:newcomer";

    /// What a newcomer makes of an honest template in which one field has been replaced.
    fn with(field: &str, value: serde_json::Value) -> Result<JoinTemplate, Failure> {
        with_content(r#"{"membership":"join"}"#, field, value)
    }

    fn with_content(
        content: &str,
        field: &str,
        value: serde_json::Value,
    ) -> Result<JoinTemplate, Failure> {
        let mut event = json!({
            "room_id": "!room:a", "sender": USER, "state_key": USER, "type": "m.room.member",
            "content": {"membership": "join"}, "prev_events": [id(1)], "auth_events": [id(2)], "depth": 1,
        });
        event[field] = value;
        let response = json!({"room_version": "11", "event": event});
        let response: TemplateResponse = json::from_str(&response.to_string()).unwrap();
        response.template_for("contact", ("!room:a", USER), content)
    }

    #[test]
    fn a_contact_cannot_have_anything_signed_but_the_join_that_was_asked_for() {
        assert!(with("depth", json!(7)).is_ok());
        for (field, value) in [
            ("room_id", json!("!other:a")),
            ("sender", json!("@admin:newcomer")),
            ("state_key", json!("@victim:b")),
            ("type", json!("m.room.power_levels")),
            ("content", json!({"membership": "ban"})),
            ("prev_events", json!([])),
        ] {
            assert!(with(field, value).is_err(), "{field}");
        }
    }

    #[test]
    fn a_contact_can_name_only_its_own_user_as_the_authoriser() {
        let named =
            |user| with("content", json!({"membership": "join", AUTHORISER: user})).unwrap();
        assert!(named("@mod:contact").has_authoriser());
        assert!(!named("@mod:elsewhere").has_authoriser());
    }

    #[test]
    fn templates_are_told_apart_by_their_parents_and_their_auth_events() {
        let [honest, moved, other_auth] =
            [("depth", json!(7)), ("prev_events", json!([id(3)])), ("auth_events", json!([id(3)]))]
                .map(|(field, value)| with(field, value).unwrap());
        let join = honest.sign(1, &SigningKey::from_seed("newcomer", "1", [1; 32])).unwrap();
        assert_eq!(
            [&honest, &moved, &other_auth].map(|it| it.is_place_of(&join)),
            [true, false, false]
        );
        assert_eq!([&moved, &other_auth].map(|it| it.has_auth_of(&honest)), [true, false]);
    }

    #[test]
    fn a_join_has_its_origin_and_its_user_s_name_and_keeps_its_place_under_another_name() {
        let key = SigningKey::from_seed("newcomer", "1", [1; 32]);
        let named = r#"{"displayname":"Ada","membership":"join"}"#;
        let template = with_content(named, "depth", json!(7)).unwrap();
        let join = template.sign(1, &key).unwrap();
        let received = Pdu::parse(join.to_json().as_bytes(), join.version()).unwrap();
        assert!(received.is_whole() && received.id() == join.id());
        assert_eq!(received.extra_field("origin"), Some(r#""newcomer""#));
        assert_eq!(received.content(), named);
        assert!(with("depth", json!(7)).unwrap().is_place_of(&join));
    }

    #[test]
    fn a_resident_whose_neighbours_are_the_witnesses_names_residents_that_are_further_away() {
        let all = ["w1", "w2", "near", "w3", "far"].map(ServerName::from);
        let witnesses = ["w1", "w2", "w3"].map(ServerName::from).into();
        let query = TemplateQuery { witnesses, ..TemplateQuery::default() };
        let named = query.referrals(|count| all.iter().take(count).cloned().collect());
        assert_eq!(named.join(" "), "near far");
    }

    #[test]
    fn only_the_create_event_that_the_room_id_names_can_name_witnesses() {
        let create = |version: RoomVersion, nonce: u8| {
            let template = Template {
                room_id: "!room:a".into(),
                sender: "@creator:a".into(),
                event_type: "m.room.create".into(),
                state_key: Some(String::new()),
                content: json!({"nonce": nonce, "room_version": version}).to_string(),
                ..Template::default()
            };
            template.build(version).unwrap()
        };
        let is_taken = |offered: &Pdu, room: &Pdu| {
            let response = json!({
                "room_version": offered.version(), "event": {}, "create": offered.to_json(),
            });
            let response: TemplateResponse = json::from_str(&response.to_string()).unwrap();
            response.bound_create_event(room.room_id()).is_some()
        };
        let (real, old) = (create(RoomVersion::V12, 1), create(RoomVersion::V11, 1));
        assert!(is_taken(&real, &real));
        assert!(!is_taken(&create(RoomVersion::V12, 2), &real) && !is_taken(&old, &old));
    }

    #[test]
    fn a_query_survives_the_wire() {
        let query = TemplateQuery {
            witnesses: vec!["a".into(), "b".into()],
            threshold: 2,
            wants_signed: true,
        };
        let pairs =
            Vec::from_iter(query.to_pairs().into_iter().map(|(name, it)| (name.into(), it)));
        let read = TemplateQuery::from_pairs(&pairs);
        assert_eq!((read.witnesses, read.threshold, read.wants_signed), (query.witnesses, 2, true));
    }
}
