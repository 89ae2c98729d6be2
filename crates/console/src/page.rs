//! The page's files, which are part of the binary.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../page/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/api.js", SCRIPT, include_str!("../page/api.js")),
    ("/dom.js", SCRIPT, include_str!("../page/dom.js")),
    ("/figures.js", SCRIPT, include_str!("../page/figures.js")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/money.js", SCRIPT, include_str!("../page/money.js")),
    ("/path.js", SCRIPT, include_str!("../page/path.js")),
    ("/records.js", SCRIPT, include_str!("../page/records.js")),
    ("/shards.js", SCRIPT, include_str!("../page/shards.js")),
];

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    })
}
