//! Single requests to a bucket, and what their failures mean. Paths are relative to the backup's prefix.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock, mpsc},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_backup::{BucketError, FileVersion};
use object_store::{
    BackoffConfig, ClientOptions, Error, GetOptions, GetRange, ObjectStore, PutMode, PutPayload, RetryConfig,
    UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::{runtime::Runtime, sync::Notify};

use crate::settings::{Address, BadSetting, Settings};

pub(crate) type Result<T> = std::result::Result<T, BucketError>;

/// A request fails once the bucket has sent nothing for this long. It is then repeated once, since only its connection may be at fault.
const SILENCE: Duration = Duration::from_secs(10);
/// A longer write can take more than that on a thin link. It ends when the lease cannot be renewed, or else after [`LONG_WRITE`].
const SHORT_WRITE_BYTES: usize = 32 << 10;
const LONG_WRITE: Duration = Duration::from_secs(900);

/// The backup's own threads block, and some are inside the command's runtime. Signing a write hashes all of it here.
pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 8);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("bucket").enable_all().build().expect("threads can be started")
});

/// Blocks until some work has ended.
pub(crate) fn wait<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let (tell, outcome) = mpsc::sync_channel(1);
    RUNTIME.spawn(async move { _ = tell.send(work.await) });
    outcome.recv().expect("a request does not panic")
}

#[derive(Clone)]
pub(crate) struct Client {
    pub quick: Arc<AmazonS3>,
    pub patient: Arc<AmazonS3>,
    prefix: Path,
    /// Ends the long writes.
    pub outage: Arc<Notify>,
}

/// Some or all of an object.
#[derive(Default)]
pub(crate) struct Found {
    pub bytes: Bytes,
    /// The length of all of it. It is 0 if the range began past its end.
    pub len: u64,
    pub version: FileVersion,
}

pub(crate) enum Swapped {
    To(FileVersion),
    /// With what is there instead.
    Not(Option<Found>),
}

impl Client {
    pub fn new(address: &Address, settings: &Settings) -> std::result::Result<Self, BadSetting> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the rest of instep uses it")]
        let provider = rustls::crypto::ring::default_provider();
        // It fails only if that has been done.
        _ = provider.install_default();
        let is_plain = settings.endpoint.starts_with("http:");
        let mut options = ClientOptions::new().with_allow_http(is_plain).with_connect_timeout(SILENCE);
        options = options.with_no_system_certificates(is_plain || !settings.certificates.is_empty());
        options = settings.certificates.iter().cloned().fold(options, ClientOptions::with_root_certificate);
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
        let build = |options: ClientOptions, retry_timeout| {
            let mut builder = AmazonS3Builder::new()
                .with_bucket_name(&address.bucket)
                .with_endpoint(&settings.endpoint)
                .with_region(&settings.region)
                .with_access_key_id(&settings.key_id)
                .with_secret_access_key(&settings.secret)
                .with_client_options(options)
                .with_retry(RetryConfig { backoff: backoff.clone(), max_retries: 20, retry_timeout });
            if let Some(token) = &settings.token {
                builder = builder.with_token(token);
            }
            builder.build().map(Arc::new).map_err(|error| BadSetting(root_cause(&error)))
        };
        Ok(Self {
            quick: build(options.clone().with_timeout_disabled().with_read_timeout(SILENCE), SILENCE * 3 / 2)?,
            patient: build(options.with_timeout(LONG_WRITE), LONG_WRITE)?,
            prefix: address.prefix.clone(),
            outage: Arc::default(),
        })
    }

    pub fn key(&self, path: &str) -> Path {
        self.prefix.parts().chain(Path::from(path).parts()).collect()
    }

    /// `None` only if the bucket has said that it has no such object. A missing bucket, or a proxy, gives the same status, and
    /// only the body tells them apart. So no request is a `HEAD`.
    pub async fn get(self, path: String, range: Option<GetRange>) -> Result<Option<Found>> {
        let found = match self.quick.get_opts(&self.key(&path), GetOptions { range, ..GetOptions::default() }).await {
            Ok(found) => found,
            Err(error) => {
                return match Answer::of(&error) {
                    Some(Answer { status: 404, code, .. }) if code == "NoSuchKey" => Ok(None),
                    Some(Answer { status: 416, .. }) => Ok(Some(Found::default())),
                    _ => Err(failure(error)),
                };
            }
        };
        let (len, version) = (found.meta.size, found.meta.e_tag.clone());
        Ok(Some(Found { bytes: found.bytes().await.map_err(failure)?, len, version }))
    }

    /// Makes a write with the client that suits its length.
    pub async fn write<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        bytes: usize,
        request: impl FnOnce(Arc<AmazonS3>) -> F,
    ) -> Result<object_store::Result<T>> {
        if bytes <= SHORT_WRITE_BYTES {
            return Ok(request(self.quick.clone()).await);
        }
        tokio::select! {
            outcome = request(self.patient.clone()) => Ok(outcome),
            () = self.outage.notified() => Err(BucketError::Unreachable("the lock could not be renewed".into())),
        }
    }

    async fn put_as(
        &self,
        path: &str,
        payload: PutPayload,
        mode: PutMode,
    ) -> Result<object_store::Result<FileVersion>> {
        let (key, bytes) = (self.key(path), payload.content_length());
        self.write(bytes, |store| async move { Ok(store.put_opts(&key, payload, mode.into()).await?.e_tag) }).await
    }

    pub async fn put(self, path: String, payload: PutPayload) -> Result<()> {
        self.put_as(&path, payload, PutMode::Overwrite).await?.map(drop).map_err(failure)
    }

    /// Replaces an object if it has this version, or makes it if there is none.
    pub async fn swap(self, path: String, bytes: Bytes, version: FileVersion) -> Result<Swapped> {
        let update = |tag| PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None });
        match self.put_as(&path, bytes.clone().into(), version.map_or(PutMode::Create, update)).await? {
            Ok(version) => Ok(Swapped::To(version)),
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => match self.get(path, None).await? {
                // The request was repeated because its answer had been lost.
                Some(found) if found.bytes == bytes => Ok(Swapped::To(found.version)),
                other => Ok(Swapped::Not(other)),
            },
            Err(error) => Err(failure(error)),
        }
    }

    pub async fn delete(self, paths: Vec<String>) -> Result<()> {
        let keys = Vec::from_iter(paths.iter().map(|path| Ok(self.key(path))));
        let deleted = self.quick.delete_stream(stream::iter(keys).boxed());
        deleted.try_for_each(async |_| Ok(())).await.map_err(failure)
    }

    /// The names directly in a folder, with the lengths of those that are objects.
    pub async fn list(self, folder: String) -> Result<BTreeMap<String, u64>> {
        let listed = self.quick.list_with_delimiter(Some(&self.key(&folder))).await.map_err(failure)?;
        let objects = listed.objects.into_iter().map(|object| (object.location, object.size));
        let all = objects.chain(listed.common_prefixes.into_iter().map(|prefix| (prefix, 0)));
        // A console's "create folder" makes an empty object with the folder's own name.
        let inside = all.filter(|(key, _)| *key != self.key(&folder));
        Ok(inside.filter_map(|(key, len)| Some((key.filename()?.to_owned(), len))).collect())
    }

    /// Shows `see` the paths of all objects below a folder, relative to that, a page at a time.
    pub fn walk(&self, folder: &str, mut see: impl FnMut(Vec<String>) -> Result<()>) -> Result<()> {
        let (prefix, mut page_token) = (format!("{}/", self.key(folder)), None);
        loop {
            let (store, asked) = (self.quick.clone(), prefix.clone());
            let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
            let page = wait(async move { store.list_paginated(Some(&asked), options).await }).map_err(failure)?;
            let paths = page.result.objects.iter().filter_map(|object| object.location.as_ref().strip_prefix(&prefix));
            see(paths.map(String::from).collect())?;
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(());
            }
        }
    }
}

/// What a server has said of a request that it has not carried out.
#[derive(Debug, PartialEq)]
pub(crate) struct Answer {
    pub status: u16,
    /// These two are empty unless the answer is one of S3's.
    pub code: String,
    message: String,
}

impl Answer {
    /// `object_store` gives the status and the body only as text.
    pub fn of(error: &Error) -> Option<Self> {
        Self::read(&error.to_string())
    }

    fn read(text: &str) -> Option<Self> {
        let (_, rest) = text.split_once("non-2xx status code: ")?;
        let element = |name: &str| {
            let content = rest.split_once(&format!("<{name}>")).and_then(|(_, after)| after.split_once('<'));
            content.map_or("", |(content, _)| content).chars().filter(|c| !c.is_control()).take(300).collect()
        };
        Some(Self { status: rest.get(..3)?.parse().ok()?, code: element("Code"), message: element("Message") })
    }
}

fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

/// Says whether a failure may pass, and what to do if not.
pub(crate) fn failure(error: Error) -> BucketError {
    let Some(Answer { status, code, message }) = Answer::of(&error) else {
        let cause = root_cause(&error);
        let is_lasting = cause.contains("certificate") || cause.contains("region");
        return if is_lasting { BucketError::Refused(cause) } else { BucketError::Unreachable(cause) };
    };
    let said =
        if code.is_empty() { format!("status {status}") } else { format!("{code}: {}", message.trim_end_matches('.')) };
    let advice = match (status, code.as_str()) {
        (_, "NoSuchBucket") => "Create the bucket first, or check its name and AWS_ENDPOINT_URL",
        (_, "RequestTimeout") | (404 | 408 | 409 | 429, _) => {
            return BucketError::Unreachable(format!("its server gives {said}"));
        }
        (401 | 403, _) => "Check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and what that key may do",
        (501, _) => "A backup needs a server with conditional writes",
        (..=499, _) => "Check AWS_ENDPOINT_URL and AWS_REGION",
        _ => return BucketError::Unreachable(format!("its server gives {said}")),
    };
    BucketError::Refused(format!("the bucket's server refuses ({said}). {advice}"))
}

#[test]
fn an_answer_has_a_code_only_if_it_is_a_buckets() {
    let of_s3 = "GET - Server returned non-2xx status code: 404 Not Found: <Error><Code>NoSuchKey</Code><Message>No\n.</Message>";
    assert_eq!(Answer::read(of_s3), Some(Answer { status: 404, code: "NoSuchKey".into(), message: "No.".into() }));
    let of_a_proxy = "GET - Server returned non-2xx status code: 404 Not Found: <html>NoSuchKey</html>";
    assert_eq!(Answer::read(of_a_proxy), Some(Answer { status: 404, code: String::new(), message: String::new() }));
    assert_eq!(Answer::read("connection refused"), None);
}
