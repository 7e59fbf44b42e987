//! What callers share with the client's thread: the calls that are under way, and the writing of them.
//!
//! While the thread sleeps, a caller writes its own call, which spares a lone call a switch of threads. While it is
//! awake, or callers that it has woken have yet to run, calls gather, and are written together. That spares the agent
//! and the cluster many small requests. See journal/decisions/libraries.md.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{array, mem};

use crate::call::{Ending, Outcome};
use crate::frame::{self, Request};
use crate::process::Process;
use crate::{poll, Call, ErrorKind, MAX_COUNT, MAX_TIMEOUT};

const MAX_CALLS: usize = 65_536;
pub(crate) const BUFFER_SIZE: usize = 512 * frame::SIZE;
/// The agent is told to give up a sixteenth early, and at most this much, so that its reason arrives in time.
pub(crate) const REASON_MARGIN: Duration = Duration::from_millis(10);
/// Waking dozens of callers one after another takes longer than their calls did. So each wakes this many more. The
/// thread goes on waking too, so that none depends on a caller that is slow to run.
const WAKES_PER_CALLER: usize = 2;

pub(crate) struct Pending {
    pub request: Request,
    pub deadline: Instant,
    /// Why the agent has given up, if it has.
    pub reason: u8,
    /// Its caller blocks, and calls `Shared::resume` when it has been woken.
    pub blocking: bool,
    pub ending: Ending,
}

#[derive(Default)]
pub(crate) struct State {
    pub calls: BTreeMap<u64, Pending>,
    /// It only rises, so no two calls of a client ever share an ID.
    last_id: u64,
    /// No call up to this ID is still to be put in `output`.
    pub last_written: u64,
    /// No deadline is before this.
    pub earliest: Option<Instant>,
    pub socket: Option<Arc<UnixStream>>,
    pub output: Vec<u8>,
    /// Somebody has taken `output`, to write it without the lock.
    pub writing: bool,
    /// The thread will do nothing before `earliest`, unless it is woken or can read.
    pub asleep: bool,
    /// Blocking calls that have ended, and whose threads have yet to run.
    pub woken: usize,
    /// Those of them that nobody has begun to wake, oldest first.
    pub unwoken: VecDeque<(Ending, Outcome)>,
    /// Nothing is written before this.
    pub gather_until: Option<Instant>,
    pub closing: bool,
}

impl State {
    pub fn can_write(&self) -> bool {
        let has_output = !self.output.is_empty() || self.last_written < self.last_id;
        has_output && self.socket.is_some() && !self.writing && self.gather_until.is_none()
    }

    fn fill_output(&mut self) {
        let now = Instant::now();
        for (&id, call) in self.calls.range(self.last_written + 1..) {
            if self.output.len() >= BUFFER_SIZE {
                return;
            }
            self.last_written = id;
            if call.deadline > now {
                let left = call.deadline - now;
                let timeout_ms = poll::ceiling_ms(left - REASON_MARGIN.min(left / 16));
                self.output.extend_from_slice(&frame::call(id, call.request, timeout_ms));
            }
        }
        self.last_written = self.last_id;
    }
}

pub(crate) type Locked<'a> = MutexGuard<'a, State>;

pub(crate) struct Shared {
    state: Mutex<State>,
    /// A byte that is written here wakes the thread.
    alarm: UnixStream,
    process: Process,
}

/// Returns whether a socket that gave this error can still be used.
pub(crate) fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted)
}

pub(crate) fn unlock_and_wake_callers(mut state: Locked<'_>) {
    let taken: [_; WAKES_PER_CALLER] = array::from_fn(|_| state.unwoken.pop_front());
    drop(state);
    for (ending, outcome) in taken.into_iter().flatten() {
        ending.end(outcome);
    }
}

impl Shared {
    pub fn new(alarm: UnixStream) -> Self {
        Self { state: Mutex::default(), alarm, process: Process::current() }
    }

    pub fn lock(&self) -> Locked<'_> {
        self.state.lock().unwrap()
    }

    pub fn begin(&self, request: Request, timeout: Duration, blocking: bool) -> Result<Call, ErrorKind> {
        let (call, ending) = Call::new();
        if call.process != self.process {
            return Err(ErrorKind::Forked); // A child would write IDs that its parent also uses, on the same connection.
        } else if matches!(request, Request::Reserve { count, .. } if !(1..=MAX_COUNT).contains(&count)) {
            return Err(ErrorKind::Invalid);
        } else if timeout.is_zero() {
            return Err(ErrorKind::TimedOut);
        }
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        let mut state = self.lock();
        if state.calls.len() == MAX_CALLS {
            return Err(ErrorKind::TooManyCalls);
        }
        state.last_id += 1;
        let id = state.last_id;
        state.calls.insert(id, Pending { request, deadline, reason: 0, blocking, ending });
        let is_earliest = !matches!(state.earliest, Some(earliest) if earliest <= deadline);
        if is_earliest {
            state.earliest = Some(deadline);
        }
        if is_earliest || state.socket.is_none() {
            self.wake(&mut state);
        }
        drop(self.offer_to_write(state));
        Ok(call)
    }

    pub fn resume(&self) {
        let mut state = self.lock();
        state.woken -= 1;
        if state.woken == 0 {
            state.gather_until = None;
        }
        unlock_and_wake_callers(self.offer_to_write(state));
    }

    /// A caller writes once at most, and leaves the rest to the thread.
    fn offer_to_write<'a>(&'a self, mut state: Locked<'a>) -> Locked<'a> {
        if state.asleep && state.can_write() {
            state = self.write(state);
        }
        if state.can_write() {
            self.wake(&mut state);
        }
        state
    }

    pub fn close(&self) {
        if Process::current() != self.process {
            return; // In a child there is no thread, and the lock can be in any state.
        }
        let mut state = self.lock();
        state.closing = true;
        self.wake(&mut state);
    }

    pub fn wake(&self, state: &mut State) {
        if mem::take(&mut state.asleep) {
            let _ = (&self.alarm).write(&[0]); // If it is full, the thread wakes anyway.
        }
    }

    /// Writes as much as the socket takes at once. It needs `can_write`, and releases the lock for a while.
    pub fn write<'a>(&'a self, mut state: Locked<'a>) -> Locked<'a> {
        state.fill_output();
        state.writing = true;
        let (socket, mut output) = (state.socket.clone().unwrap(), mem::take(&mut state.output));
        drop(state);
        match (&*socket).write(&output) {
            Ok(sent) => drop(output.drain(..sent)),
            Err(error) if is_passing(&error) => {}
            Err(_) => drop(socket.shutdown(Shutdown::Both)), // The thread reads the end.
        }
        let mut state = self.lock();
        if matches!(&state.socket, Some(current) if Arc::ptr_eq(current, &socket)) {
            state.output = output;
            state.writing = false;
        }
        state
    }
}
