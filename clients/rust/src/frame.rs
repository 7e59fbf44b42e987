//! The frames of docs/agent-protocol.md.

use crate::call::{Outcome, Values};
use crate::{Error, ErrorKind, Timestamp};

pub(crate) const SIZE: usize = 32;
const MAGIC: &[u8; 8] = b"\x89TSO\r\n\r\n";
const VERSION: u16 = 2;
const RESERVE: u8 = 1;
const BOUNDS: u8 = 2;
const NEXT_ABOVE: u8 = 3;
const RECENT: u8 = 4;
const VALIDATE: u8 = 5;

/// What a call asks for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Request {
    Reserve { tenant: u64, count: u32 },
    Bounds,
    NextAbove { tenant: u64, value: u64 },
    Recent { tenant: u64, max_age_ms: u64 },
    Validate { tenant: u64, value: u64 },
}

impl Request {
    /// Returns the kind, the tenant, the count and the argument of the call's frame.
    fn fields(self) -> (u8, u64, u32, Option<u64>) {
        match self {
            Self::Reserve { tenant, count } => (RESERVE, tenant, count, None),
            Self::Bounds => (BOUNDS, 0, 0, None),
            Self::NextAbove { tenant, value } => (NEXT_ABOVE, tenant, 0, Some(value)),
            Self::Recent { tenant, max_age_ms } => (RECENT, tenant, 0, Some(max_age_ms)),
            Self::Validate { tenant, value } => (VALIDATE, tenant, 0, Some(value)),
        }
    }

    /// Returns whether a working agent can give this answer.
    pub fn is_answered_by(self, answer: &Answer) -> bool {
        let (kind, _, count, argument) = self.fields();
        let has_its_values = |first: u64| match self {
            Self::Reserve { .. } => first != 0 && first.checked_add(u64::from(count) - 1).is_some(),
            Self::NextAbove { value, .. } => first > value,
            Self::Recent { .. } => first != 0,
            Self::Bounds | Self::Validate { .. } => true,
        };
        answer.kind == kind
            && (argument.is_some() || answer.count == count)
            && answer.outcome.as_ref().map_or(true, |values| has_its_values(values.first.0))
    }
}

pub(crate) fn hello(cluster: u64) -> [u8; SIZE] {
    let mut frame = [0; SIZE];
    frame[..8].copy_from_slice(MAGIC);
    frame[8..10].copy_from_slice(&VERSION.to_le_bytes());
    frame[16..24].copy_from_slice(&cluster.to_le_bytes());
    frame
}

pub(crate) fn is_welcome(frame: &[u8]) -> bool {
    frame.starts_with(MAGIC) && (1..=VERSION).contains(&u16::from_le_bytes(field(frame, 8)))
}

/// Returns the cluster that a frame names, if it is a notice.
pub(crate) fn notice(frame: &[u8]) -> Option<u64> {
    frame.starts_with(MAGIC).then(|| u64::from_le_bytes(field(frame, 16)))
}

pub(crate) fn call(id: u64, request: Request, timeout_ms: u32) -> [u8; SIZE] {
    let (kind, tenant, count, argument) = request.fields();
    let (second, last) = argument.map_or((count, timeout_ms.into()), |argument| (timeout_ms, argument));
    let mut frame = [0; SIZE];
    frame[0] = kind;
    frame[4..8].copy_from_slice(&second.to_le_bytes());
    frame[8..16].copy_from_slice(&id.to_le_bytes());
    frame[16..24].copy_from_slice(&tenant.to_le_bytes());
    frame[24..].copy_from_slice(&last.to_le_bytes());
    frame
}

pub(crate) struct Answer {
    pub id: u64,
    kind: u8,
    count: u32,
    pub cluster: u64,
    pub outcome: Outcome,
}

pub(crate) fn answer(frame: &[u8]) -> Answer {
    let failure = |kind| Err(Error { kind, retryable: frame[2] & 1 != 0, reason: frame[3], os_error: None });
    let timestamp = |at| Timestamp(u64::from_le_bytes(field(frame, at)));
    let outcome = match frame[1] {
        1 => Ok(Values { first: timestamp(16), max: timestamp(24) }),
        2 => failure(ErrorKind::TimedOut),
        3 => failure(ErrorKind::Throttled),
        4 => failure(ErrorKind::Unavailable),
        5 => failure(ErrorKind::UnknownTenant),
        6 => failure(ErrorKind::Forbidden),
        7 => failure(ErrorKind::Rejected),
        8 => failure(ErrorKind::WrongCluster),
        9 => failure(ErrorKind::Invalid),
        10 => failure(ErrorKind::Unsupported),
        11 => failure(ErrorKind::Ahead),
        0 => failure(ErrorKind::Protocol),
        _ => failure(ErrorKind::Other),
    };
    Answer {
        id: u64::from_le_bytes(field(frame, 8)),
        kind: frame[0],
        count: u32::from_le_bytes(field(frame, 4)),
        cluster: u64::from_le_bytes(field(frame, 24)),
        outcome,
    }
}

fn field<const N: usize>(frame: &[u8], at: usize) -> [u8; N] {
    frame[at..at + N].try_into().unwrap()
}
