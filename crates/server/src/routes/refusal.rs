//! Errors as the contract's JSON, also for requests that reach no handler.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use rootline_protocol::{Code, Error, Role, validate_tree_name};

use crate::server::App;

pub type Reply<T> = Result<T, Refusal>;

pub struct Refusal(pub Error);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Refusal(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Refusal(error) = self;
        let status =
            StatusCode::from_u16(error.code.http_status()).expect("the contract's statuses are valid");
        let (mut headers, body) = (error.to_headers(), error.to_json());
        if error.code == Code::Unauthorized {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(r#"Bearer realm="rootline""#));
        }
        // The extension is for the request's log line.
        (status, headers, Extension(error), body).into_response()
    }
}

/// The code is `bad_request`, since `unknown_tree` and `unknown_node` are proofs of absence.
pub async fn unknown_route(State(app): State<Arc<App>>, uri: Uri) -> Response {
    // An empty name matches no route.
    let tree = uri.path().strip_prefix("/v1/trees/").and_then(|rest| rest.split('/').next());
    if let Some(Err(error)) = tree.map(validate_tree_name) {
        return Refusal(error).into_response();
    }
    let message = match app.role {
        Role::Compact => "a compact node serves only /healthz and /metrics; ask an ingest or query node",
        _ => "there is no such route; /openapi.json lists them",
    };
    (StatusCode::NOT_FOUND, Refusal(Code::BadRequest.error(message))).into_response()
}

pub async fn wrong_method(method: Method) -> impl IntoResponse {
    let message =
        format!("this route does not take {:.20}; the Allow header lists what it takes", method.as_str());
    (StatusCode::METHOD_NOT_ALLOWED, Refusal(Code::BadRequest.error(message)))
}
