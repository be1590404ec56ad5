//! What all handlers share.

use std::collections::HashMap;
use std::sync::Arc;

use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{Client, MatrixError};
use roomstate_node::rooms::Context;
use roomstate_node::tables;
use roomstate_node::{JobError, Replicas};
use roomstate_users::{Membership, Users};
use serde::{Deserialize, Serialize};

use crate::accounts::{Accounts, Registrations};
use crate::host::Host;
use crate::limits::Limits;
use crate::owed_invites::OwedInvites;
use crate::table::Table;
use crate::transactions::Transactions;

/// The parts of the server that the client API works through.
pub struct Parts {
    /// The settings and the records.
    pub context: Arc<Context>,
    /// They keep copies of the accounts and the aliases.
    pub replicas: Replicas,
    /// For questions about other servers' aliases and users.
    pub client: Client,
    /// What each user may see.
    pub users: Users,
    /// What users can do.
    pub host: Arc<dyn Host>,
}

pub(crate) struct Api {
    pub context: Arc<Context>,
    pub client: Client,
    pub users: Users,
    pub host: Arc<dyn Host>,
    pub accounts: Accounts,
    pub registrations: Registrations,
    /// The hashes of the registration tokens under which lost accounts may have been made.
    pub retired_tokens: Table<()>,
    pub aliases: Table<Alias>,
    pub owed_invites: OwedInvites,
    /// Held from finding an alias free until it is taken. It has the new rooms whose alias or invites lack their copies, by request.
    pub naming: tokio::sync::Mutex<HashMap<String, RoomId>>,
    /// The rooms that are being joined or created, each with its user.
    pub reserved: parking_lot::Mutex<Vec<(Option<RoomId>, String)>>,
    /// The users' rooms to which a request is about to send their display names.
    pub being_named: parking_lot::Mutex<Vec<(String, RoomId)>>,
    /// A user's names go into a room one at a time.
    pub name_turns: roomstate_node::author::Turns,
    /// Rung when such a request has ended.
    pub may_owe_names: tokio::sync::Notify,
    pub limits: Limits,
    pub transactions: Transactions,
}

/// One of this server's aliases.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alias {
    pub room_id: RoomId,
    pub creator: String,
}

impl Api {
    pub fn load(Parts { context, replicas, client, users, host }: Parts) -> Result<Self, JobError> {
        Ok(Self {
            accounts: Accounts::new(Table::load(tables::ACCOUNTS, &context, &replicas)?),
            aliases: Table::load(tables::ALIASES, &context, &replicas)?,
            retired_tokens: Table::load(tables::RETIRED_TOKENS, &context, &replicas)?,
            owed_invites: OwedInvites::new(Table::load(tables::OWED_INVITES, &context, &replicas)?),
            registrations: Registrations::default(),
            naming: tokio::sync::Mutex::default(),
            reserved: Default::default(),
            being_named: Default::default(),
            name_turns: Default::default(),
            may_owe_names: Default::default(),
            limits: Limits::new(&context.settings.client),
            transactions: Transactions::load(&context)?,
            context,
            client,
            users,
            host,
        })
    }

    pub fn name(&self) -> &ServerName {
        &self.context.settings.name
    }

    /// The refusal of a write, once the rows on which it rests have their copies. It may tell a retry that its change stands.
    pub async fn confirmed(&self, refusal: MatrixError) -> MatrixError {
        match &*refusal.errcode {
            "M_UNKNOWN_TOKEN" | "M_USER_IN_USE" => self.accounts.table.confirmed(refusal).await,
            _ => refusal,
        }
    }

    /// A user's membership. Whoever has never had one has left.
    pub async fn membership(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<Membership, MatrixError> {
        let room = self.users.room_of(user, room_id).await?;
        Ok(room.map_or(Membership::Leave, |it| it.membership()))
    }

    /// Refuses a user who is not joined, in the same words whether or not there is such a room.
    pub async fn require_joined(&self, user: &str, room_id: &RoomId) -> Result<(), MatrixError> {
        match self.membership(user, room_id).await? {
            Membership::Join => Ok(()),
            _ => Err(roomstate_users::not_in_room().into()),
        }
    }
}
