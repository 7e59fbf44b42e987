//! The frames of docs/agent-protocol.md.

use crate::call::Outcome;
use crate::{Error, ErrorKind, Timestamp};

pub(crate) const SIZE: usize = 32;
const MAGIC: &[u8; 8] = b"\x89TSO\r\n\r\n";
const VERSION: u16 = 1;
const RESERVE: u8 = 1;

pub(crate) fn hello(cluster: u64) -> [u8; SIZE] {
    let mut frame = [0; SIZE];
    frame[..8].copy_from_slice(MAGIC);
    frame[8..10].copy_from_slice(&VERSION.to_le_bytes());
    frame[16..24].copy_from_slice(&cluster.to_le_bytes());
    frame
}

pub(crate) fn is_welcome(frame: &[u8]) -> bool {
    frame.starts_with(MAGIC) && u16::from_le_bytes(field(frame, 8)) == VERSION
}

pub(crate) fn call(id: u64, tenant: u64, count: u32, timeout_ms: u32) -> [u8; SIZE] {
    let mut frame = [0; SIZE];
    frame[0] = RESERVE;
    frame[4..8].copy_from_slice(&count.to_le_bytes());
    frame[8..16].copy_from_slice(&id.to_le_bytes());
    frame[16..24].copy_from_slice(&tenant.to_le_bytes());
    frame[24..28].copy_from_slice(&timeout_ms.to_le_bytes());
    frame
}

pub(crate) struct Answer {
    pub id: u64,
    pub count: u32,
    pub cluster: u64,
    pub outcome: Outcome,
}

/// Returns `None` for a frame of a kind that this library never asks for.
pub(crate) fn answer(frame: &[u8]) -> Option<Answer> {
    let failure = |kind| Err(Error { kind, retryable: frame[2] & 1 != 0, reason: frame[3], os_error: None });
    let outcome = match frame[1] {
        1 => Ok(Timestamp(u64::from_le_bytes(field(frame, 16)))),
        2 => failure(ErrorKind::TimedOut),
        3 => failure(ErrorKind::Throttled),
        4 => failure(ErrorKind::Unavailable),
        5 => failure(ErrorKind::UnknownTenant),
        6 => failure(ErrorKind::Forbidden),
        7 => failure(ErrorKind::Rejected),
        8 => failure(ErrorKind::WrongCluster),
        9 => failure(ErrorKind::Invalid),
        0 | 10 => failure(ErrorKind::Protocol),
        _ => failure(ErrorKind::Other),
    };
    (frame[0] == RESERVE).then(|| Answer {
        id: u64::from_le_bytes(field(frame, 8)),
        count: u32::from_le_bytes(field(frame, 4)),
        cluster: u64::from_le_bytes(field(frame, 24)),
        outcome,
    })
}

fn field<const N: usize>(frame: &[u8], at: usize) -> [u8; N] {
    frame[at..at + N].try_into().unwrap()
}
