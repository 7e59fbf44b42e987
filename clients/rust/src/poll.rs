//! poll(2), which the standard library links but does not offer.
#![allow(unsafe_code)]

use std::os::raw::{c_int, c_short};
use std::os::unix::io::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

const POLLIN: c_short = 1;
const POLLOUT: c_short = 4;

#[repr(C)]
struct PollFd {
    fd: c_int,
    events: c_short,
    revents: c_short,
}

#[cfg(target_os = "linux")]
type Count = std::os::raw::c_ulong;
#[cfg(not(target_os = "linux"))]
type Count = std::os::raw::c_uint;

extern "C" {
    fn poll(fds: *mut PollFd, count: Count, timeout_ms: c_int) -> c_int;
}

/// Returns a time of up to a few days in whole milliseconds, rounded up.
pub(crate) fn ceiling_ms(time: Duration) -> u32 {
    (time + Duration::from_nanos(999_999)).as_millis() as u32
}

/// Waits until either stream can be read, or `socket` written if that is wanted. Returns which can be read.
pub(crate) fn wait(alarm: &UnixStream, socket: Option<&UnixStream>, write: bool, limit: Option<Duration>) -> [bool; 2] {
    let events = if write { POLLIN | POLLOUT } else { POLLIN };
    let mut fds = [
        PollFd { fd: alarm.as_raw_fd(), events: POLLIN, revents: 0 },
        PollFd { fd: socket.map_or(-1, AsRawFd::as_raw_fd), events, revents: 0 },
    ];
    // SAFETY: `fds` has two elements, laid out as `struct pollfd`, and outlives the call.
    unsafe { poll(fds.as_mut_ptr(), 2, limit.map_or(-1, |limit| ceiling_ms(limit) as c_int)) };
    fds.map(|fd| fd.revents & !POLLOUT != 0)
}
