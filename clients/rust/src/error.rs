use std::{fmt, io};

/// Why a call gave no timestamp.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The agent gave no timestamp in time.
    TimedOut,
    /// The tenant is over its limit or its share. Pause before a retry.
    Throttled,
    /// The agent is full or stopping, or the tenant has long been stalled.
    Unavailable,
    /// The timeout passed with no connection to the agent.
    NoAgent,
    /// The connection ended before the answer came.
    Disconnected,
    /// The client has 65,536 calls under way.
    TooManyCalls,
    /// The tenant did not exist at some moment during the call.
    UnknownTenant,
    /// The agent's certificate does not cover the tenant.
    Forbidden,
    /// The agent's certificate is revoked or expired, or only one side uses TLS.
    Rejected,
    /// The agent serves another cluster than the client's.
    WrongCluster,
    /// The count is not from 1 to 65,536.
    Invalid,
    /// What listens at the socket does not speak the agent's protocol.
    Protocol,
    /// The client was dropped.
    Closed,
    /// The client belongs to a parent process. Make another.
    Forked,
    /// The agent gave a status that is newer than this library.
    Other,
    /// The tenant will not pass the value given to `next_above` within the timeout.
    Ahead,
    /// The agent is too old for the call.
    Unsupported,
}

impl ErrorKind {
    fn text(self) -> &'static str {
        match self {
            Self::TimedOut => "no timestamp came in time",
            Self::Throttled => "the tenant is over its limit or its share",
            Self::Unavailable => "the agent cannot keep the call",
            Self::NoAgent => "there is no connection to the agent",
            Self::Disconnected => "the connection to the agent has ended",
            Self::TooManyCalls => "too many calls are under way",
            Self::UnknownTenant => "there is no such tenant",
            Self::Forbidden => "the agent's certificate does not cover the tenant",
            Self::Rejected => "the cluster rejects the agent; its log says why",
            Self::WrongCluster => "the agent serves another cluster; after a restore, make a new client",
            Self::Invalid => "the count must be from 1 to 65536",
            Self::Protocol => "the socket's listener does not speak this protocol; an agent of release 0.1.0 does not",
            Self::Closed => "the client is closed",
            Self::Forked => "the client belongs to a parent process; make a new one",
            Self::Other => "the agent has refused, with a status that is newer than this library",
            Self::Ahead => "the tenant has not reached the value, and will not in the call's time",
            Self::Unsupported => "the agent does not know this call; upgrade it",
        }
    }
}

/// By their numbers in docs/agent-protocol.md, from 1.
const REASONS: [&str; 16] = [
    "the primary holds no lease",
    "the group is between primaries",
    "the tenant is being transferred",
    "the group has reached its ceiling",
    "this process is catching up",
    "the store cannot be consulted",
    "this process is overloaded",
    "the tenant's advance was interrupted, and the store has yet to finish it",
    "the store has not confirmed the primary's lease",
    "the primary has not answered",
    "the tenant has taken its share of its group's values",
    "the tenant is over the limit that an operator has set",
    "the request's milestone is not signed by this cluster",
    "the cluster's upgrade has not been finalized",
    "a limited tenant is served only once replies are known to reach its client",
    "the tenant's timestamps have gone back",
];

/// The failure of a call.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Error {
    pub(crate) kind: ErrorKind,
    pub(crate) retryable: bool,
    pub(crate) reason: u8,
    pub(crate) os_error: Option<i32>,
}

impl Error {
    /// Returns what went wrong.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    /// Returns whether the same call may succeed later without anybody's help.
    pub fn is_retryable(&self) -> bool {
        self.retryable
    }
}

impl From<ErrorKind> for Error {
    fn from(kind: ErrorKind) -> Self {
        use ErrorKind::*;
        let retryable = matches!(kind, TimedOut | Throttled | Unavailable | NoAgent | Disconnected | TooManyCalls);
        Self { kind, retryable, reason: 0, os_error: None }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tso: {}", self.kind.text())?;
        match (self.os_error, REASONS.get(usize::from(self.reason).wrapping_sub(1))) {
            (Some(code), _) => write!(f, ": {}", io::Error::from_raw_os_error(code)),
            (None, Some(reason)) => write!(f, ": {reason}"),
            (None, None) => Ok(()),
        }
    }
}

impl std::error::Error for Error {}
