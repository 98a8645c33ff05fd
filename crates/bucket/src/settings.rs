//! Which bucket is meant, and how it is reached. Nothing is guessed, so no request goes to a host that the operator has not named.

use std::{fmt, str::FromStr};

use object_store::{Certificate, path::Path};

/// An address or a variable that cannot be used.
#[derive(Debug, PartialEq, Eq)]
pub struct BadSetting(pub(crate) String);

impl fmt::Display for BadSetting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for BadSetting {}

/// `s3://BUCKET/PREFIX`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Address {
    pub(crate) bucket: String,
    pub(crate) prefix: Path,
}

impl Address {
    /// Whether some text is meant as one.
    pub fn is_meant_by(text: &str) -> bool {
        text.get(..SCHEME.len()).is_some_and(|scheme| scheme.eq_ignore_ascii_case(SCHEME))
    }
}

const SCHEME: &str = "s3://";

impl FromStr for Address {
    type Err = BadSetting;

    fn from_str(text: &str) -> Result<Self, BadSetting> {
        let bad = |why: &str| BadSetting(format!("{why}; write s3://BUCKET/PREFIX"));
        let rest =
            text.get(SCHEME.len()..).filter(|_| Self::is_meant_by(text)).ok_or_else(|| bad("it names no bucket"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_name = bucket.starts_with(|c: char| c.is_ascii_alphanumeric())
            && bucket.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
        if !is_name {
            return Err(bad(
                "a bucket's name has only letters, digits, dots and dashes, and the server goes in AWS_ENDPOINT_URL",
            ));
        }
        let prefix = Path::parse(prefix).map_err(|_| bad("its prefix has `.`, `..`, `//` or a control character"))?;
        Ok(Self { bucket: bucket.into(), prefix })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}/{}", self.bucket, self.prefix)
    }
}

pub(crate) struct Settings {
    pub endpoint: String,
    pub region: String,
    pub key_id: String,
    pub secret: String,
    pub token: Option<String>,
    /// The only ones that are trusted, if there are any.
    pub certificates: Vec<Certificate>,
}

impl Settings {
    pub fn read(variable: impl Fn(&str) -> Option<String>) -> Result<Self, BadSetting> {
        // A file of variables may have been saved with CRLF.
        let any_of = |names: &[&'static str]| {
            let values = names.iter().filter_map(|name| Some((*name, variable(name)?.trim().to_owned())));
            values.into_iter().find(|(_, value)| !value.is_empty())
        };
        // These go into a header.
        let word = |names: &[&'static str]| match any_of(names) {
            Some((name, value)) if !value.chars().all(|c| c.is_ascii_graphic()) => {
                Err(BadSetting(format!("{name} has a blank, or a character that is not ASCII")))
            }
            found => Ok(found.map(|(_, value)| value)),
        };
        let (Some(key_id), Some((_, secret))) = (word(&["AWS_ACCESS_KEY_ID"])?, any_of(&["AWS_SECRET_ACCESS_KEY"]))
        else {
            return Err(BadSetting(
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Profiles and a machine's own role are not used"
                    .into(),
            ));
        };
        let example = "such as https://s3.eu-west-1.amazonaws.com";
        let (name, endpoint) = any_of(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"])
            .ok_or_else(|| BadSetting(format!("set AWS_ENDPOINT_URL to the bucket's server, {example}")))?;
        let is_server = |url: &reqwest::Url| {
            let is_plain = url.query().is_none() && url.fragment().is_none() && !url.authority().contains('@');
            matches!(url.scheme(), "http" | "https") && is_plain
        };
        let endpoint = reqwest::Url::parse(&endpoint).ok().filter(is_server);
        let endpoint = endpoint.ok_or_else(|| BadSetting(format!("{name} is not a server's URL, {example}")))?;
        let region = word(&["AWS_REGION", "AWS_DEFAULT_REGION"])?.unwrap_or_else(|| "us-east-1".into());
        let certificates = any_of(&["AWS_CA_BUNDLE"]).map(|(_, path)| read_certificates(&path)).transpose()?;
        let token = word(&["AWS_SESSION_TOKEN"])?;
        Ok(Self {
            endpoint: endpoint.into(),
            region,
            key_id,
            secret,
            token,
            certificates: certificates.unwrap_or_default(),
        })
    }
}

fn read_certificates(path: &str) -> Result<Vec<Certificate>, BadSetting> {
    let pem = std::fs::read(path).map_err(|error| BadSetting(format!("cannot read AWS_CA_BUNDLE, {path}: {error}")))?;
    let certificates = Certificate::from_pem_bundle(&pem).ok().filter(|all| !all.is_empty());
    certificates.ok_or_else(|| BadSetting(format!("AWS_CA_BUNDLE, {path}, has no certificate in PEM")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_a_bucket_and_any_prefix() {
        for (text, shown) in
            [("s3://b/prod/", "s3://b/prod"), ("S3://b", "s3://b/"), ("s3://b.c/a b/ü", "s3://b.c/a b/ü")]
        {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), shown);
        }
        for text in
            ["s3://", "s3:///x", "s3://host:9000/b", "s3://key@b", "s3://b/../c", "s3://b/a//c", "s3://../b", "b/x"]
        {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }

    #[test]
    fn nothing_that_names_a_host_or_a_credential_has_a_default() {
        let all =
            [("AWS_ACCESS_KEY_ID", "id\r"), ("AWS_SECRET_ACCESS_KEY", "s"), ("AWS_ENDPOINT_URL", "http://127.0.0.1:1")];
        let read_with = |changed: &str, value: &str| {
            let usual = |name: &str| all.iter().find(|(it, _)| *it == name).map(|(_, value)| value.to_string());
            Settings::read(|name| if name == changed { Some(value.into()) } else { usual(name) })
        };
        assert_eq!(read_with("", "").ok().unwrap().key_id, "id");
        let bad = [("AWS_ENDPOINT_URL", "localhost:9000"), ("AWS_REGION", "eu\nwest"), ("AWS_CA_BUNDLE", "/dev/null")];
        for (name, value) in all.map(|(name, _)| (name, " ")).into_iter().chain(bad) {
            assert!(read_with(name, value).err().unwrap().0.contains(name), "{name}");
        }
    }
}
