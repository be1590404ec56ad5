//! Our users' devices and their keys, of which there are none, since nothing here is encrypted.
//!
//! A Synapse in an encrypted room asks again and again until it has an answer. The answers are the
//! same for every user ID, so they tell nobody who exists.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, State};
use roomstate_event::is_user_of;
use roomstate_federation::{MatrixError, Signed};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::Matrix;

#[derive(Deserialize)]
struct KeyQuery {
    device_keys: BTreeMap<String, IgnoredAny>,
}

pub(super) async fn list(
    State(matrix): State<Matrix>,
    Path(user): Path<String>,
    _: Signed,
) -> Result<Json<Value>, MatrixError> {
    if !is_user_of(matrix.name(), &user) {
        return Err(MatrixError::invalid_param("that is not a user of this server"));
    }
    Ok(Json(json!({"user_id": user, "stream_id": 0, "devices": []})))
}

pub(super) async fn query_keys(
    State(matrix): State<Matrix>,
    request: Signed,
) -> Result<Json<Value>, MatrixError> {
    let users = request.json::<KeyQuery>()?.device_keys.into_keys();
    let ours = users.filter(|it| is_user_of(matrix.name(), it)).map(|it| (it, json!({})));
    Ok(Json(json!({"device_keys": Value::from_iter(ours)})))
}

pub(super) async fn claim_keys(_: Signed) -> Json<Value> {
    Json(json!({"one_time_keys": {}}))
}
