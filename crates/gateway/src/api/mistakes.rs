//! Says what is wrong with a body or a query in the words of JSON, where the parsers name Rust's types.

use std::error::Error;

use axum::extract::rejection::QueryRejection;
use serde::de::DeserializeOwned;

/// What the parsers call a type, and what a caller does.
const TYPES: [(&str, &str); 10] = [
    ("u8", "a whole number from 0 to 255"),
    ("u16", "a whole number from 0 to 65535"),
    ("u32", "a whole number from 0 to 4294967295"),
    ("u64", "a whole number from 0 up"),
    ("a sequence", "a list"),
    ("sequence", "a list"),
    ("a map", "an object"),
    ("map", "an object"),
    ("a boolean", "true or false"),
    ("struct ", "an object"),
];

/// What the parser says of a parameter's value, and what that value must be.
const VALUES: [(&str, &str); 6] = [
    ("invalid digit found in string", "a whole number from 0 up"),
    ("cannot parse integer from empty string", "a whole number from 0 up"),
    ("number too large to fit in target type", "a smaller number"),
    ("invalid float literal", "a number"),
    ("cannot parse float from empty string", "a number"),
    ("provided string was not `true` or `false`", "true or false"),
];

/// The mistake in a body that could not be read as a `T`. Finding its field costs time on every field, so only this reading does.
pub fn in_body<T: DeserializeOwned>(json: &[u8], error: serde_json::Error) -> String {
    if !error.is_data() {
        return format!("the body is not JSON: {error}");
    }
    let reader = &mut serde_json::Deserializer::from_slice(json);
    let path = serde_path_to_error::deserialize::<_, T>(reader).err().map(|it| it.path().clone());
    let field = path.filter(|it| it.iter().len() > 0);
    let subject = field.map_or("the body".to_owned(), |it| format!("`{it}`"));
    let (text, place) =
        (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
    let text = text.strip_suffix(&place).unwrap_or(&text);
    let mismatch = text.strip_prefix("invalid type: ").or(text.strip_prefix("invalid value: "));
    match mismatch.and_then(|it| it.rsplit_once(", expected ")) {
        Some((found, expected)) => {
            format!("{subject} must be {}, and not {}", plain(expected), plain(found))
        }
        None => format!("{subject}: {text}"),
    }
}

/// The mistake in a query.
pub fn in_query(rejection: &QueryRejection) -> String {
    let text = rejection.source().map_or_else(|| rejection.body_text(), ToString::to_string);
    let Some((name, why)) = text.split_once(": ") else { return text };
    match VALUES.iter().find(|(theirs, _)| why == *theirs) {
        Some((_, ours)) => format!("`{name}` must be {ours}"),
        None => format!("`{name}`: {why}"),
    }
}

fn plain(words: &str) -> String {
    let kinds = ["string ", "integer ", "floating point ", "boolean "];
    match TYPES.iter().find(|(theirs, _)| words.starts_with(theirs)) {
        Some((_, ours)) => (*ours).to_owned(),
        None if words.starts_with(kinds[0]) => format!("the {words}"),
        None => kinds.iter().find_map(|it| words.strip_prefix(it)).unwrap_or(words).to_owned(),
    }
}
