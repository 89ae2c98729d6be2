//! Reading TOML without repeating it. A file may have secrets, or be a key that was named by mistake.

use serde::de::DeserializeOwned;

/// Why a text is not the expected TOML. Unlike the parser's own error, it has no line of the text.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct TomlError {
    /// Where, from 1.
    pub line: usize,
    /// What is wrong. It may have one name or value of a file that is TOML but for that.
    pub message: String,
}

/// Parses TOML.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = 1 + before.filter(|&byte| byte == b'\n').count();
        TomlError { line, message: error.message().to_owned() }
    })
}
