//! The parts of `/openapi.json` that all endpoints share. Each handler describes the rest itself.
//!
//! `tools/openapi/check.py` holds the document against running servers.

use utoipa::openapi::path::{Operation, Parameter};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder, Schema};
use utoipa::{OpenApi, ToSchema};

use super::guard;

/// The errors that any endpoint can give, unless it describes them more exactly.
const COMMON_ERRORS: [(&str, &str); 8] = [
    ("400", "A parameter or the body is unusable"),
    ("401", "The token is missing or wrong"),
    ("403", "That is forbidden"),
    ("404", "The room, or something else that the request names, is unknown here"),
    ("408", "The body came too slowly"),
    ("413", "The body is too large"),
    ("429", "A queue is full, or too few replicas took a copy. Ask again after `Retry-After`"),
    ("503", "The server is catching up or stopping. Ask again after `Retry-After`"),
];

const COMMON_PARAMETERS: [(&str, &str); 3] = [
    ("room_id", "The room's ID, with its `!`"),
    ("event_id", "The event's ID, with its `$`"),
    ("server", "A Matrix server name"),
];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "roomstate",
        description = "The local API of a roomstate server. Errors have Matrix's shape. On a \
                       loopback address the token is optional."
    ),
    security((), ("token" = [])),
    components(schemas(Error))
)]
struct Api;

/// An error. Some have further fields, such as the `event_id` of an event that was made all the same.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what `MatrixError` sends")]
pub(super) struct Error {
    #[schema(example = "M_LIMIT_EXCEEDED")]
    errcode: String,
    error: String,
    /// Present if the same request may succeed later.
    retry_after_ms: Option<u64>,
}

/// A body that is not one JSON value.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes")]
pub(super) struct Binary(Vec<u8>);

/// An event's ID.
#[derive(ToSchema)]
#[schema(pattern = r"^\$[A-Za-z0-9_-]{42}[AEIMQUYcgkosw048]$")]
#[expect(dead_code, reason = "it only describes")]
pub(super) struct EventId(String);

/// The whole document, from what the handlers say of themselves.
pub(super) fn complete(endpoints: openapi::OpenApi) -> openapi::OpenApi {
    let mut document = Api::openapi().merge_from(endpoints);
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    for (path, item) in &mut document.paths.paths {
        let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            match guard::is_probe(path) {
                true => operation.security = Some(vec![SecurityRequirement::default()]),
                false => add_common_errors(operation),
            }
            for parameter in operation.parameters.iter_mut().flatten() {
                if let RefOr::T(parameter) = parameter {
                    complete_parameter(parameter);
                }
            }
        }
    }
    document
}

fn add_common_errors(operation: &mut Operation) {
    for (status, description) in COMMON_ERRORS {
        let error = Content::new(Some(Ref::from_schema_name("Error")));
        let response =
            ResponseBuilder::new().description(description).content("application/json", error);
        operation.responses.responses.entry(status.into()).or_insert(response.into());
    }
}

fn complete_parameter(parameter: &mut Parameter) {
    if let Some((_, text)) = COMMON_PARAMETERS.iter().find(|it| it.0 == parameter.name) {
        parameter.description.get_or_insert_with(|| (*text).into());
    }
    // A `usize` is described as any number from 0 up.
    if let Some(RefOr::T(Schema::Object(schema))) = &mut parameter.schema
        && schema.minimum.is_some()
    {
        schema.maximum.get_or_insert(usize::MAX.into());
    }
}
