//! Where a store is, and how to reach it.

use std::{
    collections::BTreeMap,
    fmt, fs, io,
    path::{self, Component, Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use object_store::{
    ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    prefix::PrefixStore,
};

const SCHEME: &str = "s3://";

/// Whoever uses a store asks again by itself, and should hear soon that it is down.
const RETRIES: usize = 2;
const RETRY_WITHIN: Duration = Duration::from_secs(10);

/// The three ways to name a store.
#[derive(Clone, Copy, Debug)]
pub enum Location<'a> {
    /// `s3://BUCKET/PREFIX`. The `AWS_*` variables of the environment say the rest, or else the
    /// machine's own role in its cloud.
    Url(&'a str),
    /// A `.toml` file with such a `url`, and any of the [settings](AmazonS3ConfigKey) of a bucket,
    /// such as `endpoint`, `region`, `access_key_id` and `secret_access_key`.
    Bucket(&'a Path),
    /// Any other path. The first object creates the folder.
    Folder(&'a Path),
}

impl<'a> Location<'a> {
    /// Tells which of them a text is.
    pub fn of(text: &'a str) -> Self {
        match Path::new(text) {
            _ if text.starts_with(SCHEME) => Self::Url(text),
            path if path.extension().is_some_and(|it| it == "toml") => Self::Bucket(path),
            path => Self::Folder(path),
        }
    }

    /// A name of the same store, if a path was meant from `base`. It looks at no file.
    pub fn seen_from(self, base: &Path) -> String {
        match self {
            Self::Url(url) => url.to_owned(),
            Self::Bucket(path) | Self::Folder(path) => base.join(path).display().to_string(),
        }
    }

    /// The one name of the same store, from anywhere, if a path was meant from `base`. It follows
    /// links, and so waits for a mount that hangs.
    pub fn resolved(self, base: &Path) -> String {
        match self {
            Self::Url(url) => url.to_owned(),
            Self::Bucket(path) | Self::Folder(path) => {
                let path = base.join(path);
                resolve(&path).unwrap_or(path).display().to_string()
            }
        }
    }

    /// Those of a shell's variables that go with a URL, to be saved for a process that has none. They must
    /// have lasting keys: without any, a shell that has merely lost them would send this machine's role to Amazon.
    pub fn lasting_variables(
        shell: impl IntoIterator<Item = (String, String)>,
    ) -> Result<BTreeMap<String, String>, &'static str> {
        use AmazonS3ConfigKey::{AccessKeyId, SecretAccessKey, SkipSignature, Token};
        let key_of = |name: &str| name.to_ascii_lowercase().parse::<AmazonS3ConfigKey>().ok();
        let mut variables = BTreeMap::from_iter(shell);
        variables.retain(|name, it| {
            name.starts_with("AWS_") && key_of(name).is_some() && !it.is_empty()
        });
        let value =
            |key| variables.iter().find(|(name, _)| key_of(name) == Some(key)).map(|it| it.1);
        if value(Token).is_some() {
            return Err("the keys in the environment are a session's, and would expire");
        }
        let has_keys = value(AccessKeyId).and(value(SecretAccessKey)).is_some();
        if !has_keys && value(SkipSignature).is_none_or(|it| it != "true") {
            return Err("the environment lacks AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY");
        }
        Ok(variables)
    }

    /// An error never quotes the file, which has secrets.
    pub(super) fn open(self) -> Result<Arc<dyn ObjectStore>, String> {
        match self {
            Self::Url(url) => bucket(url, AmazonS3Builder::from_env()),
            Self::Bucket(path) => {
                let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
                let mut settings: BTreeMap<String, toml::Value> =
                    toml::from_str(&text).map_err(|error| error.message().to_owned())?;
                let url = settings.remove("url").map(plain).ok_or("it has no `url`")?;
                // The environment may hold the keys of another store.
                let mut builder = AmazonS3Builder::new();
                for (name, value) in settings {
                    let key = name.parse::<AmazonS3ConfigKey>();
                    let key = key.map_err(|_| format!("`{name}` is not a setting of a bucket"))?;
                    if key == AmazonS3ConfigKey::Endpoint {
                        check_no_password(value.as_str().unwrap_or_default())?;
                    }
                    builder = builder.with_config(key, plain(value));
                }
                bucket(&url, builder)
            }
            Self::Folder(path) if path.to_string_lossy().contains("://") => {
                Err(format!("the only kind of URL is {SCHEME}BUCKET/PREFIX"))
            }
            Self::Folder(path) => {
                let path = without_ascents(path).map_err(|error| error.to_string())?;
                let prefix = object_store::path::Path::from_absolute_path(path);
                let files = LocalFileSystem::new().with_fsync(true);
                Ok(Arc::new(PrefixStore::new(files, prefix.map_err(|error| error.to_string())?)))
            }
        }
    }
}

/// It leaves out any password.
impl fmt::Display for Location<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match *self {
            Self::Url(url) => url.into(),
            Self::Bucket(path) | Self::Folder(path) => path.to_string_lossy(),
        };
        match around_password(&text) {
            Some((scheme, rest)) => write!(f, "{scheme}://…@{rest}"),
            None => f.write_str(&text),
        }
    }
}

/// The two ends of `SCHEME://USER:PASSWORD@REST`. A secret key may have slashes, so no parser of URLs would find it.
fn around_password(url: &str) -> Option<(&str, &str)> {
    let (scheme, rest) = url.split_once("://")?;
    let (keys, rest) = rest.rsplit_once('@')?;
    keys.split('/').next()?.contains(':').then_some((scheme, rest))
}

/// Every failure of a store names its URL.
fn check_no_password(url: &str) -> Result<(), &'static str> {
    let advice =
        "a URL may have no keys: give them as AWS_* variables, or as settings in a .toml file";
    around_password(url).map_or(Ok(()), |_| Err(advice))
}

/// The same path from the root, without links or `..`. Its last parts need not exist.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = path::absolute(path)?;
    path.canonicalize().or_else(|error| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => Ok(resolve(parent)?.join(name)),
        None => Err(error),
    })
}

/// The same path from the root, without `..`. It looks at nothing that comes after the last of
/// those, since the store itself may be on a mount that hangs.
fn without_ascents(path: &Path) -> io::Result<PathBuf> {
    let path = path::absolute(path)?;
    let parts = Vec::from_iter(path.components());
    let Some(last) = parts.iter().rposition(|part| *part == Component::ParentDir) else {
        return Ok(parts.iter().collect());
    };
    let (ascent, rest) = parts.split_at(last + 1);
    let mut path = PathBuf::from_iter(ascent).canonicalize()?;
    path.extend(rest);
    Ok(path)
}

fn plain(value: toml::Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn bucket(url: &str, builder: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>, String> {
    check_no_password(url)?;
    let path = url.strip_prefix(SCHEME).ok_or(format!("its `url` must begin with {SCHEME}"))?;
    let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
    let retry =
        RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_WITHIN, ..RetryConfig::default() };
    let bucket = builder.with_bucket_name(name).with_retry(retry).build();
    Ok(Arc::new(PrefixStore::new(bucket.map_err(|error| error.to_string())?, prefix)))
}
