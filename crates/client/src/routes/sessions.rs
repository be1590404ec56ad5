//! Logging in and out.

use axum::http::StatusCode;
use roomstate_federation::MatrixError;
use roomstate_node::errors;
use ruma::api::client::account::whoami;
use ruma::api::client::session::login::v3::LoginInfo;
use ruma::api::client::session::{get_login_types, login, logout, logout_all};
use ruma::api::client::uiaa::UserIdentifier;

use crate::accounts::{Session, check_lengths, hash};
use crate::limits::name_of;
use crate::wire::{Answer, Call, done, id, refusal_of, reply};

pub(super) async fn login_types(_: Call) -> Answer {
    use get_login_types::v3::{LoginType, Response};
    reply(Response::new(vec![LoginType::Password(Default::default())]))
}

/// Ruma panics on a login without this field.
#[derive(serde::Deserialize)]
struct Typed {
    #[serde(rename = "type")]
    _type: String,
}

pub(super) async fn log_in(call: Call) -> Answer {
    serde_json::from_slice::<Typed>(&call.body).map_err(|error| refusal_of(error.into()))?;
    let (login::v3::Request { login_info, device_id, .. }, Call { api, address, .. }) =
        (call.parse()?, call);
    let unknown = |what| MatrixError::new(StatusCode::BAD_REQUEST, "M_UNKNOWN", what);
    let LoginInfo::Password(login) = login_info else {
        return Err(unknown("log in with a password"));
    };
    #[expect(deprecated, reason = "older clients send it")]
    let name = match (login.identifier, login.user) {
        (Some(UserIdentifier::Matrix(identifier)), _) => identifier.user,
        (None, Some(user)) => user,
        _ => return Err(unknown("log in with a user name")),
    };
    let user = match name.strip_prefix('@').map(|it| it.split_once(':')) {
        Some(Some((localpart, server))) => format!("@{}:{server}", localpart.to_lowercase()),
        _ => format!("@{}:{}", name.to_lowercase(), api.name()),
    };
    let device_id = device_id.map(|it| it.to_string());
    check_lengths(&login.password, device_id.as_deref())?;
    api.host.require_records()?;
    api.limits.logins.take(&name_of(address), 1)?;
    // A guess must be counted, and keep its turn, even if its client hangs up.
    errors::detached(async move {
        let (turn, secret) = (api.accounts.hash_turn().await?, hash(&user));
        api.limits.check_guess(&secret, address)?;
        if !api.accounts.has_password(&user, login.password, &turn).await? {
            api.limits.note_wrong_guess(&secret, address);
            return Err(MatrixError::forbidden("wrong user name or password"));
        }
        drop(turn);
        let (device_id, token) = api.accounts.log_in(&user, device_id).await?;
        let mut response = login::v3::Response::new(id(user)?, token, device_id.into());
        #[expect(deprecated, reason = "older clients need it")]
        {
            response.home_server = id(api.name()).ok();
        }
        reply(response)
    })
    .await
}

pub(super) async fn who_am_i(_: Call, session: Session, _: whoami::v3::Request) -> Answer {
    let mut response = whoami::v3::Response::new(id(session.user)?, false);
    response.device_id = Some(session.device_id.into());
    reply(response)
}

pub(super) async fn log_out(call: Call, session: Session, _: logout::v3::Request) -> Answer {
    call.api.accounts.log_out(&session.user, Some(session.device_id)).await?;
    done()
}

pub(super) async fn log_out_all(
    call: Call,
    session: Session,
    _: logout_all::v3::Request,
) -> Answer {
    call.api.accounts.log_out(&session.user, None).await?;
    done()
}
