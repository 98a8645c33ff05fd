//! Has the other end of each new connection prove that it is the host, before it is sent a request. A host can die at any
//! moment, and anybody can then listen at its address.

use std::{
    fmt,
    io::{self, BufRead, BufReader, Read, Write},
};

use instep_api::{PROOF_HEADER, proof};
use ureq::unversioned::transport::{ConnectionDetails, Connector, Transport, TransportAdapter};

/// The host's answer is a head of a few lines.
const ANSWER_BYTES: u64 = 1024;

/// The step that follows the TCP connection to the host with this pass.
pub struct Proof {
    pub pass: String,
}

impl fmt::Debug for Proof {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Proof")
    }
}

impl<In: Transport> Connector<In> for Proof {
    type Out = In;

    fn connect(&self, details: &ConnectionDetails, connection: Option<In>) -> Result<Option<In>, ureq::Error> {
        let Some(connection) = connection else { return Ok(None) };
        let mut connection = TransportAdapter::new(connection, details.current_time.clone());
        let challenge = format!("{:032x}", instep_net::fresh_random::<u128>());
        let request = format!("HEAD / HTTP/1.1\r\nhost: localhost\r\n{PROOF_HEADER}: {challenge}\r\n\r\n");
        connection.write_all(request.as_bytes())?;
        let expected = format!("{PROOF_HEADER}: {}", proof(&self.pass, challenge.as_bytes()));
        let mut is_proved = false;
        for line in BufReader::new((&mut connection).take(ANSWER_BYTES)).lines() {
            match line? {
                line if line.is_empty() => break,
                line => is_proved |= line == expected,
            }
        }
        if !is_proved {
            return Err(io::Error::other("what listens there is not the device's host").into());
        }
        Ok(Some(connection.into_inner()))
    }
}
