//! Trying several ways at once, each a little after the one before (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use instep_wire::Approach;
use tokio::net::TcpStream;

use super::{lookup, socket};

/// How long an address has to itself.
pub(super) const ADDRESS_LEAD: Duration = Duration::from_millis(250);
/// A hurried dial knocks this often, for about as long as a device waits for a silent node.
const KNOCK_EVERY: Duration = Duration::from_millis(100);
const KNOCKS: usize = 36;

/// Connects to whichever of the addresses of `HOST:PORT` answers first.
pub(super) async fn connect(address: &str, approach: Approach) -> io::Result<TcpStream> {
    let addresses = alternating(lookup::addresses(address).await?);
    let knocks = if approach == Approach::Hurried { KNOCKS / addresses.len().max(1) } else { 1 };
    let attempts = addresses.into_iter().map(|address| insist(knocks, move || socket::connect(address, approach)));
    let join = |earlier: io::Error, later: io::Error| match earlier.to_string() == later.to_string() {
        true => later,
        false => io::Error::new(later.kind(), format!("{earlier}; {later}")),
    };
    let won = first_of(attempts.map(|attempt| (ADDRESS_LEAD, attempt)), join).await;
    won.map_err(|error| error.unwrap_or_else(|| io::Error::other("the host has no address")))
}

/// The first answer to any of up to so many `knocks`, be it a refusal.
async fn insist<F: Future>(knocks: usize, knock: impl Fn() -> F) -> F::Output {
    let mut running = FuturesUnordered::new();
    loop {
        running.push(knock());
        let is_last = running.len() >= knocks;
        tokio::select! {
            Some(answer) = running.next() => return answer,
            () = tokio::time::sleep(KNOCK_EVERY), if !is_last => {}
        }
    }
}

/// The resolver's order, except that IPv6 and IPv4 take turns.
fn alternating(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let (mut counts, is_ipv6_first) = ([0; 2], addresses.first().is_some_and(SocketAddr::is_ipv6));
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let family = usize::from(address.is_ipv6() != is_ipv6_first);
        counts[family] += 1;
        ((counts[family], family), address)
    }));
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, address)| address).collect()
}

/// The first success, or else all failures joined. Each attempt begins once an earlier one has failed, or so long after
/// the last one as it comes with.
pub(super) async fn first_of<T, E>(
    attempts: impl IntoIterator<Item = (Duration, impl Future<Output = Result<T, E>>)>,
    join: impl Fn(E, E) -> E,
) -> Result<T, Option<E>> {
    let (mut waiting, mut running) = (Vec::from_iter(attempts).into_iter(), FuturesUnordered::new());
    let mut failure = None;
    loop {
        running.extend(waiting.next().map(|(_, attempt)| attempt));
        let lead = waiting.as_slice().first().map(|(lead, _)| *lead);
        let outcome = tokio::select! {
            outcome = running.next() => outcome,
            () = tokio::time::sleep(lead.unwrap_or_default()), if lead.is_some() => continue,
        };
        failure = Some(match (outcome, failure) {
            (Some(Ok(won)), _) => return Ok(won),
            (None, failure) => return Err(failure),
            (Some(Err(error)), Some(earlier)) => join(earlier, error),
            (Some(Err(error)), None) => error,
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Races attempts that each end after some milliseconds, well or not. Gives the winner and the time.
    async fn race(attempts: &[(u64, bool)]) -> (Result<usize, String>, u128) {
        let began = Instant::now();
        let attempts = attempts.iter().enumerate().map(|(place, &(ms, works))| async move {
            sleep(Duration::from_millis(ms)).await;
            if works { Ok(place) } else { Err(format!("no {place}")) }
        });
        let won =
            first_of(attempts.map(|attempt| (ADDRESS_LEAD, attempt)), |earlier, later| format!("{earlier}; {later}"))
                .await;
        (won.map_err(Option::unwrap), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_costs_its_lead_a_refusing_one_nothing_and_a_slow_one_may_still_win() {
        assert_eq!(race(&[(120_000, false), (60, true)]).await, (Ok(1), 310));
        assert_eq!(race(&[(10, false), (60, true)]).await, (Ok(1), 70));
        assert_eq!(race(&[(5000, true), (120_000, false), (1, false)]).await, (Ok(0), 5000));
        assert_eq!(race(&[(10, false), (10, false)]).await, (Err("no 0; no 1".into()), 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hurried_dial_finds_the_end_of_an_outage_at_its_next_knock() {
        let began = Instant::now();
        let knock = || sleep(Duration::from_millis(if began.elapsed().as_millis() < 1250 { 60_000 } else { 60 }));
        insist(KNOCKS, knock).await;
        assert_eq!(began.elapsed().as_millis(), 1360);
    }

    #[test]
    fn the_families_take_turns() {
        let parse = |list: [&str; 5]| list.map(|address| address.parse::<SocketAddr>().unwrap());
        assert_eq!(
            alternating(parse(["[::1]:3", "[::1]:2", "[::1]:1", "127.0.0.1:5", "127.0.0.1:4"]).into()),
            parse(["[::1]:3", "127.0.0.1:5", "[::1]:2", "127.0.0.1:4", "[::1]:1"])
        );
    }
}
