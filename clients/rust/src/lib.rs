//! A client of the timestamp oracle, through the Unix socket of `tso agent`.
//!
//! For any one tenant, no two calls ever get the same timestamp, and a call that begins after another has ended gets a
//! larger one. Start reading at [`Client`].
#![warn(missing_docs)]
#![deny(unsafe_code)]

mod call;
mod connection;
mod error;
mod frame;
mod poll;
mod process;
mod shared;

use std::os::unix::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, io};

pub use call::Call;
use call::Outcome;
pub use error::{Error, ErrorKind};
use frame::Request;
use shared::Shared;

/// The most timestamps that one call can take.
pub const MAX_COUNT: u32 = 65_536;
/// The time in which a tenant is served again after a failure.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer timeout is cut to this.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(60);

/// Unix milliseconds shifted left by 18 bits, plus a counter.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the timestamp's millisecond. Only the order of timestamps is promised.
    pub fn time(self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.0 >> 18)
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A timestamp that the tenant was given earlier, perhaps for another caller. Never commit at it.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct StaleTimestamp(pub u64);

/// Two timestamps that hold for all of a cluster's tenants.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Bounds {
    /// Below every timestamp that a call gets if it begins after these bounds were returned.
    pub min: Timestamp,
    /// At or above every timestamp that any tenant had received when these bounds were asked for.
    pub max: Timestamp,
}

/// A connection to the agent, which is made again whenever it ends.
///
/// Keep one for the whole process: any number of threads and tasks may share it. Dropping it ends the calls that are
/// under way, with [`ErrorKind::Closed`].
pub struct Client {
    shared: Arc<Shared>,
}

impl Client {
    /// Returns a client that keeps to the cluster which gives it its first timestamp or bounds. The agent need not be
    /// running yet: a call waits for it.
    pub fn new(socket: impl AsRef<Path>) -> io::Result<Self> {
        Self::with_cluster(socket, 0)
    }

    /// Returns a client of only one cluster, whose ID `tso status` prints in hexadecimal.
    pub fn with_cluster(socket: impl AsRef<Path>, cluster: u64) -> io::Result<Self> {
        let given = socket.as_ref();
        // The agent's --listen has this prefix.
        let path = given.to_str().and_then(|text| text.strip_prefix("unix:")).map_or(given, Path::new);
        if SocketAddr::from_pathname(path)?.is_unnamed() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "tso: the socket's path is empty"));
        }
        Ok(Self { shared: connection::start(path.to_owned(), cluster)? })
    }

    /// Takes one timestamp, and blocks for [`DEFAULT_TIMEOUT`] at most.
    pub fn next(&self, tenant: u64) -> Result<Timestamp, Error> {
        self.reserve(tenant, 1, DEFAULT_TIMEOUT)
    }

    /// Takes `count` consecutive timestamps, and returns the first. It blocks.
    pub fn reserve(&self, tenant: u64, count: u32, timeout: Duration) -> Result<Timestamp, Error> {
        Ok(self.call(Request::Reserve { tenant, count }, timeout)?.first)
    }

    /// Gets the bounds of all tenants' timestamps. It blocks.
    pub fn bounds(&self, timeout: Duration) -> Result<Bounds, Error> {
        self.call(Request::Bounds, timeout).map(|values| Bounds { min: values.first, max: values.max })
    }

    /// Takes one timestamp that is above `value`. It blocks until the tenant's time has passed `value`, and never
    /// advances the tenant. If that lies beyond the timeout, it fails at once with [`ErrorKind::Ahead`].
    pub fn next_above(&self, tenant: u64, value: Timestamp, timeout: Duration) -> Result<Timestamp, Error> {
        Ok(self.call(Request::NextAbove { tenant, value: value.0 }, timeout)?.first)
    }

    /// Gets a timestamp for a stale read. It is at or above all that the tenant had received `max_age` before the call
    /// began. It blocks, and the agent asks the cluster only if it has none.
    pub fn recent(&self, tenant: u64, max_age: Duration, timeout: Duration) -> Result<StaleTimestamp, Error> {
        let max_age_ms = max_age.as_millis().try_into().unwrap_or(u64::MAX);
        Ok(StaleTimestamp(self.call(Request::Recent { tenant, max_age_ms }, timeout)?.first.0))
    }

    /// Returns whether `value` is safe to read at: no call that begins afterwards gets a timestamp at or below it. It
    /// blocks.
    pub fn validate(&self, tenant: u64, value: Timestamp, timeout: Duration) -> Result<bool, Error> {
        match self.call(Request::Validate { tenant, value: value.0 }, timeout) {
            Ok(_) => Ok(true),
            Err(error) if error.kind == ErrorKind::Ahead => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn call(&self, request: Request, timeout: Duration) -> Outcome {
        let outcome = self.shared.begin(request, timeout, true)?.wait_for_outcome();
        self.shared.resume();
        outcome
    }

    /// Begins a call for one timestamp, with [`DEFAULT_TIMEOUT`].
    pub fn next_async(&self, tenant: u64) -> Call {
        self.reserve_async(tenant, 1, DEFAULT_TIMEOUT)
    }

    /// Begins a call for `count` consecutive timestamps. It begins now, and not when it is first polled.
    pub fn reserve_async(&self, tenant: u64, count: u32, timeout: Duration) -> Call {
        self.shared.begin(Request::Reserve { tenant, count }, timeout, false).unwrap_or_else(Call::failed)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").finish_non_exhaustive()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.shared.close();
    }
}
