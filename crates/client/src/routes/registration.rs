//! Making an account, with the operator's token.

use axum::Json;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use roomstate_event::json;
use roomstate_federation::MatrixError;
use roomstate_node::errors;
use ruma::api::client::account::{get_username_availability, register};
use serde::Deserialize;
use serde_json::json;

use crate::accounts::{Registration, check_lengths, hash, name_in_use, random_text};
use crate::api::Api;
use crate::limits::name_of;
use crate::lost_names;
use crate::wire::{Answer, Call, id, reply};

const TOKEN_STAGE: &str = "m.login.registration_token";
const DUMMY_STAGE: &str = "m.login.dummy";
/// The server itself joins rooms under this name.
const RESERVED: &str = "roomstate";
const MAX_USER_ID_BYTES: usize = 255;

/// Ruma's type refuses an `auth` without a type and a session, with which matrix-nio begins.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Request {
    username: Option<String>,
    password: Option<String>,
    device_id: Option<String>,
    inhibit_login: Option<bool>,
    auth: Option<Auth>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Auth {
    r#type: Option<String>,
    session: Option<String>,
    token: String,
}

pub(super) async fn register(call: Call) -> Answer {
    let Call { api, address, .. } = &call;
    let token = token_hash(api)?;
    if call.has_query("kind=guest") {
        return Err(MatrixError::forbidden("this server has no guests"));
    }
    let mut request: Request = json::from_slice(&call.body).map_err(MatrixError::bad_json)?;
    request.password.iter().try_for_each(|it| check_lengths(it, request.device_id.as_deref()))?;
    let Auth { r#type, session, token: given } = request.auth.take().unwrap_or_default();
    let session = session.unwrap_or_else(|| random_text(32));
    let is_returned = |name: &&String| {
        let mut returned = api.context.settings.client.returned_names.iter();
        returned.any(|it| it.split_once(':').is_some_and(|it| it.0.eq_ignore_ascii_case(name)))
    };
    if let Some(name) = request.username.as_ref().filter(|it| !is_returned(it))
        && !api.registrations.has_made_account(&session)
    {
        free_user_id(api, name)?;
    }
    match r#type.as_deref() {
        Some(TOKEN_STAGE) => {
            api.limits.check_guess(TOKEN_STAGE, *address)?;
            let returned = lost_names::returned_to(api, &given);
            if hash(&given) != token && returned.is_none() {
                api.limits.note_wrong_guess(TOKEN_STAGE, *address);
                return challenge(&session, &[], Some("that is not the registration token"));
            }
            api.registrations.add(&session, Registration { made: None, returned });
            challenge(&session, &[TOKEN_STAGE], None)
        }
        Some(DUMMY_STAGE) => {
            let Some(mut registration) = api.registrations.take(&session) else {
                return challenge(&session, &[], None);
            };
            let (api, address) = (api.clone(), *address);
            errors::detached(async move {
                let allowed = api.limits.logins.take(&name_of(address), 1);
                let outcome = async {
                    allowed?;
                    create(&api, request, &mut registration).await
                }
                .await;
                outcome.inspect_err(|_| api.registrations.add(&session, registration))
            })
            .await
        }
        _ => challenge(&session, &[], None),
    }
}

async fn create(
    api: &Api,
    Request { username, password, device_id, inhibit_login, .. }: Request,
    registration: &mut Registration,
) -> Answer {
    let missing =
        || MatrixError::new(StatusCode::BAD_REQUEST, "M_MISSING_PARAM", "give a password");
    let asked = hash(&json!([username, password]).to_string());
    let name = username.unwrap_or_else(|| random_text(12)).to_lowercase();
    let user = match &registration.made {
        Some((user, first)) if *first == asked => user.clone(),
        Some((user, _)) => {
            return Err(MatrixError::forbidden(format!(
                "this session has made {user} already: repeat that request, or begin anew"
            )));
        }
        None => {
            let (user, probation) = match &registration.returned {
                None => {
                    let user = unused_user_id(api, &name).await?;
                    let probation = lost_names::probation_of_new_account(api, &user);
                    (user, probation)
                }
                Some(returned) if *returned == name => (user_id(api, &name)?, None),
                Some(returned) => {
                    return Err(MatrixError::forbidden(format!(
                        "that token is for the name {returned}"
                    )));
                }
            };
            let standing = (probation, registration.returned.is_some());
            api.accounts.create(&user, &name, password.ok_or_else(missing)?, standing).await?;
            registration.made.insert((user, asked)).0.clone()
        }
    };
    api.accounts.table.acknowledge(&user).await?;
    tracing::info!(user, "registered");
    let mut response = register::v3::Response::new(id(&user)?);
    if inhibit_login != Some(true) {
        let (device_id, token) = api.accounts.log_in(&user, device_id).await?;
        (response.device_id, response.access_token) = (Some(device_id.into()), Some(token));
    }
    reply(response)
}

pub(super) async fn is_available(call: Call) -> Answer {
    let (get_username_availability::v3::Request { username, .. }, api) = (call.parse()?, &call.api);
    token_hash(api)?;
    api.limits.logins.take(&name_of(call.address), 1)?;
    unused_user_id(api, &username).await?;
    reply(get_username_availability::v3::Response::new(true))
}

/// The hash of the registration token, unless nobody may register.
fn token_hash(api: &Api) -> Result<String, MatrixError> {
    let closed = || MatrixError::forbidden("this server's operator has not opened registration");
    let token = hash(api.context.settings.client.registration_token.as_ref().ok_or_else(closed)?);
    api.host.require_records()?;
    match crate::registration_tokens::is_retired(&api.retired_tokens, &token) {
        false => Ok(token),
        true => Err(MatrixError::forbidden(
            "this server may have lost accounts, so its operator has to set a new registration token",
        )),
    }
}

/// The ID for a name that no account has.
fn free_user_id(api: &Api, name: &str) -> Result<String, MatrixError> {
    Some(user_id(api, name)?).filter(|it| !api.accounts.exists(it)).ok_or_else(name_in_use)
}

fn user_id(api: &Api, name: &str) -> Result<String, MatrixError> {
    let (name, is_allowed) =
        (name.to_lowercase(), |it: u8| it.is_ascii_alphanumeric() || b"._=-/+".contains(&it));
    let user = format!("@{name}:{}", api.name());
    if name.is_empty() || !name.bytes().all(is_allowed) || user.len() > MAX_USER_ID_BYTES {
        let rule =
            "a user name has only a to z, 0 to 9 and ._=-/+, and a user ID at most 255 bytes";
        return Err(MatrixError::new(StatusCode::BAD_REQUEST, "M_INVALID_USERNAME", rule));
    }
    (name != RESERVED).then_some(user).ok_or_else(name_in_use)
}

/// The same for a name that no room knows either. It may be a user of the local API, or of a lost account,
/// and whoever got the name would get that user's rooms.
async fn unused_user_id(api: &Api, name: &str) -> Result<String, MatrixError> {
    let user = free_user_id(api, name)?;
    let is_used = api.host.has_user_without_history(user.clone()).await?
        || api.users.has_acted(&user).await?;
    (!is_used).then_some(user).ok_or_else(name_in_use)
}

/// The answer that tells a client which stage comes next.
fn challenge(session: &str, completed: &[&str], error: Option<&str>) -> Answer {
    let flows = json!([{"stages": [TOKEN_STAGE, DUMMY_STAGE]}]);
    let mut body =
        json!({"flows": flows, "params": {}, "session": session, "completed": completed});
    if let Some(error) = error {
        (body["errcode"], body["error"]) = ("M_FORBIDDEN".into(), error.into());
    }
    Ok((StatusCode::UNAUTHORIZED, Json(body)).into_response())
}
