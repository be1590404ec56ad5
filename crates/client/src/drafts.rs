//! The memberships that this crate asks the server to make.

use roomstate_node::{Condition, Draft};
use serde_json::{Value, json};

use crate::api::Api;
use crate::events::MEMBER;

/// A user's join, with the display name.
pub(crate) fn own_join(api: &Api, user: &str, reason: Option<String>) -> Draft {
    let join = member_draft(api, [user, user], json!({"membership": "join"}), reason);
    Draft { condition: Condition::Join, ..join }
}

/// A membership that `sender` gives to `target`. A join and an invite carry the name of a user of ours.
pub(crate) fn member_draft(
    api: &Api,
    [sender, target]: [&str; 2],
    mut content: Value,
    reason: Option<String>,
) -> Draft {
    let is_named = content["membership"] == "join" || content["membership"] == "invite";
    let name = api.accounts.display_name(target).filter(|_| is_named);
    for (field, text) in [("displayname", name), ("reason", reason)] {
        text.into_iter().for_each(|text| content[field] = text.into());
    }
    Draft {
        sender: sender.into(),
        event_type: MEMBER.into(),
        state_key: Some(target.into()),
        content: content.to_string(),
        condition: Condition::RulesAlone,
    }
}
