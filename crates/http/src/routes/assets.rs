//! The web console and the OpenAPI document.
//!
//! They need no token, because they hold no data: the console reads all of it from the `/v1`
//! routes, with the token that its user enters.

use std::collections::BTreeMap;

use hyper::header::{self, HeaderValue};
use iso_currency::Currency;
use nilhaven_api::NodeRole;

use crate::OidcVerifier;
use crate::openapi::build_document;
use crate::response::{Response, create_json_response, create_response};

/// Allows only the node's own files and API, and makes every assignment of markup an error.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

const HTML: &str = "text/html; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! embed_file {
    ($name:literal, $media_type:expr) => {
        (
            concat!("/console/", $name),
            $media_type,
            include_str!(concat!("../../console/", $name)),
        )
    };
}

/// The path, media type and content of each file.
const CONSOLE_FILES: &[(&str, &str, &str)] = &[
    embed_file!("index.html", HTML),
    embed_file!("style.css", "text/css; charset=utf-8"),
    embed_file!("icon.svg", "image/svg+xml"),
    embed_file!("aggregator.js", JAVASCRIPT),
    embed_file!("amount.js", JAVASCRIPT),
    embed_file!("api.js", JAVASCRIPT),
    embed_file!("chart.js", JAVASCRIPT),
    embed_file!("coverage.js", JAVASCRIPT),
    embed_file!("dom.js", JAVASCRIPT),
    embed_file!("forms.js", JAVASCRIPT),
    embed_file!("identifiers.js", JAVASCRIPT),
    embed_file!("main.js", JAVASCRIPT),
    embed_file!("member.js", JAVASCRIPT),
    embed_file!("oidc.js", JAVASCRIPT),
    embed_file!("query.js", JAVASCRIPT),
    embed_file!("details.js", JAVASCRIPT),
    embed_file!("disputes.js", JAVASCRIPT),
    embed_file!("flagged_queries.js", JAVASCRIPT),
    embed_file!("lists.js", JAVASCRIPT),
    embed_file!("policy.js", JAVASCRIPT),
    embed_file!("report_form.js", JAVASCRIPT),
    embed_file!("report_view.js", JAVASCRIPT),
    embed_file!("reports.js", JAVASCRIPT),
    embed_file!("statistics.js", JAVASCRIPT),
];

/// Returns the number of decimal places of each ISO 4217 currency, by its alphabetic code.
fn list_currency_exponents() -> BTreeMap<&'static str, u16> {
    (0..1000)
        .filter_map(Currency::from_numeric)
        .filter_map(|currency| Some((currency.code(), currency.exponent()?)))
        .collect()
}

/// Returns the response for `path`, if it names a file.
pub(super) fn create_asset_response(
    path: &str,
    role: NodeRole,
    oidc: Option<&OidcVerifier>,
) -> Option<Response> {
    let path = match path {
        "/openapi.json" => return Some(create_json_response(&build_document(role))),
        "/console/currencies.json" => {
            return Some(create_json_response(&list_currency_exponents()));
        }
        "/console/oidc.json" => {
            return Some(create_json_response(
                &oidc.map(OidcVerifier::describe_console_client),
            ));
        }
        "/" | "/console" | "/console/" => "/console/index.html",
        path => path,
    };
    let (_, media_type, content) = CONSOLE_FILES.iter().find(|file| file.0 == path)?;
    let mut response = create_response(HeaderValue::from_static(media_type), *content);
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ] {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
    }
    if let Some(origin) = oidc.and_then(OidcVerifier::get_console_origin) {
        let policy =
            CONTENT_SECURITY_POLICY.replace("connect-src", &format!("connect-src {origin}"));
        if let Ok(policy) = policy.try_into() {
            (response.headers_mut()).insert(header::CONTENT_SECURITY_POLICY, policy);
        }
    }
    Some(response)
}
