//! The endpoints. Whatever is not here gets 404 `M_UNRECOGNIZED`, as the spec has it for what a server lacks.

mod aliases;
mod creation;
mod discovery;
mod filters;
mod membership;
mod profiles;
mod reading;
mod registration;
mod sending;
mod sessions;
mod sync;

use axum::extract::Query;
use axum::http::Uri;
use roomstate_federation::MatrixError;
use ruma::api::client::account::{get_username_availability, register};
use ruma::api::client::alias::get_alias;
use ruma::api::client::discovery::get_supported_versions;
use ruma::api::client::profile::{get_display_name, get_profile};
use ruma::api::client::session::{get_login_types, login};
use serde::de::DeserializeOwned;

use crate::api::Api;
use crate::wire::{Answer, Routes};

pub(crate) fn table() -> Routes {
    Routes::default()
        .for_anybody::<get_supported_versions::Request, _>(discovery::versions)
        .for_anybody::<get_login_types::v3::Request, _>(sessions::login_types)
        .for_anybody::<login::v3::Request, _>(sessions::log_in)
        .for_anybody::<register::v3::Request, _>(registration::register)
        .for_anybody::<get_username_availability::v3::Request, _>(registration::is_available)
        .for_anybody::<get_profile::v3::Request, _>(profiles::get)
        .for_anybody::<get_display_name::v3::Request, _>(profiles::get)
        .for_anybody::<get_alias::v3::Request, _>(aliases::get)
        .for_users(discovery::capabilities)
        .for_users(discovery::push_rules)
        .for_users(sessions::who_am_i)
        .for_users(sessions::log_out)
        .for_users(sessions::log_out_all)
        .for_users(profiles::set_display_name)
        .for_users(filters::create)
        .for_users(filters::get)
        .for_users(sync::sync)
        .for_users(aliases::create)
        .for_users(aliases::delete)
        .for_users(creation::create_room)
        .for_users(membership::join)
        .for_users(membership::join_by_id)
        .for_users(membership::leave)
        .for_users(membership::invite)
        .for_users(membership::kick)
        .for_users(membership::ban)
        .for_users(membership::unban)
        .for_users(sending::send)
        .for_users(sending::set_state)
        .for_users(sending::redact)
        .for_users(reading::joined_rooms)
        .for_users(reading::status)
        .for_users(reading::messages)
        .for_users(reading::event)
        .for_users(reading::state)
        .for_users(reading::entry)
        .for_users(reading::members)
        .for_users(reading::joined_members)
}

/// The paths at which other servers ask about our aliases and our users' names.
pub const QUERY_PATHS: [&str; 2] = [aliases::QUERY_PATH, profiles::QUERY_PATH];

pub(crate) async fn answer_query(api: &Api, uri: &Uri) -> Answer {
    match uri.path() {
        aliases::QUERY_PATH => aliases::answer(api, query(uri)?).await,
        _ => profiles::answer(api, query(uri)?),
    }
}

fn query<T: DeserializeOwned>(uri: &Uri) -> Result<T, MatrixError> {
    Query::try_from_uri(uri).map(|query| query.0).map_err(MatrixError::invalid_param)
}
