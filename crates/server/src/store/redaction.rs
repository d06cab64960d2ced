//! Keeps credentials out of refusals, which end up in logs and in the output of commands.
//!
//! A store or a gateway may quote the request that it refuses, and S3 does so in hexadecimal too. So only the code and the
//! message of a store's error are passed on. In those, and in any other page, all that repeats a credential is starred.

use std::collections::BTreeSet;

use bytes::Bytes;
use hyper::header::CONTENT_TYPE;
use itertools::Itertools;
use object_store::client::{HttpError, HttpRequest, HttpResponse};

/// A header or a parameter whose name has one of these holds a credential.
const SECRET_NAMES: [&str; 5] = ["authorization", "token", "sig", "assertion", "identity-header"];
/// So many bytes in a row count as a quotation, which may be cut, wrapped or escaped.
const RUN_BYTES: usize = 8;

/// The credentials of one request.
pub struct Secrets(Vec<Vec<u8>>);

impl Secrets {
    pub fn of(request: &HttpRequest) -> Secrets {
        let is_secret = |name: &str| SECRET_NAMES.iter().any(|part| name.to_ascii_lowercase().contains(part));
        let headers = request.headers().iter().filter(|(name, _)| is_secret(name.as_str()));
        let mut secrets = headers.map(|(_, value)| value.as_bytes().to_vec()).collect_vec();
        let is_form = request
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|kind| kind == "application/x-www-form-urlencoded");
        let form = request.body().as_bytes().filter(|_| is_form).map(|form| &form[..]);
        for pairs in request.uri().query().map(str::as_bytes).into_iter().chain(form) {
            let values = form_urlencoded::parse(pairs).filter(|(name, _)| is_secret(name));
            secrets.extend(values.map(|(_, value)| value.as_bytes().to_vec()));
        }
        Secrets(secrets)
    }

    pub async fn redact(self, reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        if reply.status().is_success() {
            return Ok(reply);
        }
        let (head, body) = reply.into_parts();
        let redacted = self.redact_text(&String::from_utf8_lossy(&body.bytes().await?));
        Ok(HttpResponse::from_parts(head, Bytes::from(redacted).into()))
    }

    fn redact_text(&self, body: &str) -> String {
        let element = |name: &str| {
            let (text, _) = body.split_once(&format!("<{name}>"))?.1.split_once(&format!("</{name}>"))?;
            Some(text)
        };
        // The engine goes by the code, whose words may also be in the header that names a signature.
        match element("Code")
            .filter(|code| code.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.'))
        {
            Some(code) => {
                let message = self.starred(element("Message").unwrap_or_default());
                format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>")
            }
            None => self.starred(body),
        }
    }

    fn starred(&self, text: &str) -> String {
        let runs: BTreeSet<_> = self.0.iter().flat_map(|secret| secret.windows(RUN_BYTES)).collect();
        let mut starred = text.as_bytes().to_vec();
        for start in text.as_bytes().windows(RUN_BYTES).positions(|run| runs.contains(run)) {
            starred[start..start + RUN_BYTES].fill(b'*');
        }
        String::from_utf8_lossy(&starred).into_owned()
    }
}

#[test]
fn a_refusal_keeps_its_cause_and_loses_the_credentials() {
    let request = hyper::Request::get("http://store/key?sig=shared%2Faccess%2Fsignature&prefix=trees")
        .header("x-amz-security-token", "made-up/session+value")
        .header("authorization", "AWS4-HMAC-SHA256 Signature=0123456789abcdef");
    let secrets = Secrets::of(&request.body(object_store::client::HttpRequestBody::empty()).unwrap());
    for (body, expected) in [
        (
            "<Error><Code>SignatureDoesNotMatch</Code><Message>Not made-up/session+value.</Message>\
             <CanonicalRequestBytes>6d 61 64 65</CanonicalRequestBytes></Error>",
            "<Error><Code>SignatureDoesNotMatch</Code><Message>Not *********************.</Message></Error>",
        ),
        ("<html>trees: 0123456789abcdef</html>", "<html>trees: ****************</html>"),
        (r#"{"error": "shared/access/signature"}"#, r#"{"error": "***********************"}"#),
    ] {
        assert_eq!(secrets.redact_text(body), expected);
    }
}
