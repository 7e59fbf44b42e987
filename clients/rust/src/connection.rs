//! The client's thread. It reads answers, and ends the calls whose deadlines pass. Nothing blocks but its poll, so a
//! stopped agent delays no deadline.

use std::io::{self, Read};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::{mpsc, Arc};
use std::thread;
use std::time::{Duration, Instant};

use crate::call::Outcome;
use crate::frame::{self, Answer, Request};
use crate::shared::{is_passing, unlock_and_wake_callers, Locked, Pending, Shared, State, BUFFER_SIZE, REASON_MARGIN};
use crate::{poll, Error, ErrorKind};

/// The least time between two attempts to connect.
const DIAL_PAUSE: Duration = Duration::from_millis(20);
/// The longest that calls gather, if a woken caller is slow to run.
const GATHER_LIMIT: Duration = Duration::from_millis(1);

struct Connection<'a> {
    shared: &'a Shared,
    alarm: UnixStream,
    cluster: u64,
    dialer: Dialer,
    dialing: bool,
    dial_error: Option<i32>,
    welcomed: bool,
    /// `last_written` when the connection was made.
    written_before: u64,
    input: Vec<u8>,
    input_size: usize,
    /// Calls to end once the lock has been released.
    ended: Vec<(Pending, Outcome)>,
}

/// A thread that makes one attempt to connect for each request. The standard library's `connect` blocks while the
/// listener's queue is full.
struct Dialer {
    requests: mpsc::Sender<()>,
    results: mpsc::Receiver<io::Result<UnixStream>>,
}

impl Dialer {
    fn start(path: PathBuf, shared: Arc<Shared>) -> io::Result<Self> {
        let ((requests, requested), (report, results)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("tso-dial".into()).spawn(move || {
            for () in requested {
                let result = UnixStream::connect(&path).and_then(|socket| socket.set_nonblocking(true).map(|_| socket));
                let _ = report.send(result);
                shared.wake(&mut shared.lock());
                thread::sleep(DIAL_PAUSE);
            }
        })?;
        Ok(Self { requests, results })
    }
}

pub(crate) fn start(path: PathBuf, cluster: u64) -> io::Result<Arc<Shared>> {
    let (alarm, ringer) = UnixStream::pair()?;
    alarm.set_nonblocking(true)?;
    ringer.set_nonblocking(true)?;
    let shared = Arc::new(Shared::new(ringer));
    let dialer = Dialer::start(path, shared.clone())?;
    let own = shared.clone();
    thread::Builder::new().name("tso".into()).spawn(move || {
        let mut connection = Connection {
            shared: &own,
            alarm,
            cluster,
            dialer,
            dialing: false,
            dial_error: None,
            welcomed: false,
            written_before: 0,
            input: vec![0; BUFFER_SIZE],
            input_size: 0,
            ended: Vec::new(),
        };
        connection.run();
    })?;
    Ok(shared)
}

impl<'a> Connection<'a> {
    fn run(&mut self) {
        let mut state = self.shared.lock();
        while !state.closing {
            // The lock is held from here to the sleep, so the dialer's result is either seen or rings the alarm.
            self.dial(&mut state);
            state = self.sleep_and_read(state);
            self.end_late_calls(&mut state);
            state = self.deliver(state);
            state.gather_until = state.gather_until.filter(|&until| Instant::now() < until);
            if state.can_write() {
                state = self.shared.write(state);
            }
        }
        state.last_written = u64::MAX - 1; // So that every call ends.
        self.disconnect(&mut state, ErrorKind::Closed);
        drop(self.deliver(state));
    }

    fn dial(&mut self, state: &mut State) {
        if let Ok(result) = self.dialer.results.try_recv() {
            self.dialing = false;
            self.dial_error = result.as_ref().err().and_then(io::Error::raw_os_error);
            state.socket = result.ok().map(Arc::new);
            state.output = frame::hello(self.cluster).to_vec();
            state.writing = false;
            self.welcomed = false;
            self.written_before = state.last_written;
            self.input_size = 0;
        }
        if state.socket.is_none() && !state.calls.is_empty() && !self.dialing {
            self.dialing = self.dialer.requests.send(()).is_ok();
        }
    }

    fn sleep_and_read(&mut self, mut state: Locked<'a>) -> Locked<'a> {
        let (socket, write) = (state.socket.clone(), state.can_write());
        let until = state.earliest.into_iter().chain(state.gather_until).min();
        let limit = until.map(|until| until.saturating_duration_since(Instant::now()));
        state.asleep = true;
        drop(state);
        let [rung, readable] = poll::wait(&self.alarm, socket.as_deref(), write, limit);
        if rung {
            let _ = self.alarm.read(&mut [0; 64]);
        }
        let read = socket.filter(|_| readable).map(|socket| (&*socket).read(&mut self.input[self.input_size..]));
        let mut state = self.shared.lock();
        state.asleep = false;
        match read {
            None => {}
            Some(Err(error)) if is_passing(&error) => {}
            Some(Ok(0) | Err(_)) => self.disconnect(&mut state, ErrorKind::Disconnected),
            Some(Ok(got)) => self.take_frames(&mut state, self.input_size + got),
        }
        state
    }

    fn take_frames(&mut self, state: &mut State, size: usize) {
        let whole = size - size % frame::SIZE;
        for at in (0..whole).step_by(frame::SIZE) {
            let frame = &self.input[at..at + frame::SIZE];
            let valid = if !self.welcomed {
                frame::is_welcome(frame)
            } else if let Some(cluster) = frame::notice(frame) {
                self.keep_to(cluster)
            } else {
                self.take_answer(state, frame::answer(frame)).is_some()
            };
            if !valid {
                return self.disconnect(state, ErrorKind::Protocol);
            }
            self.welcomed = true;
        }
        self.input.copy_within(whole..size, 0);
        self.input_size = size - whole;
    }

    /// Binds the client to a cluster, unless it is bound to another, and returns whether it is bound to this one.
    fn keep_to(&mut self, cluster: u64) -> bool {
        if self.cluster == 0 {
            self.cluster = cluster;
        }
        self.cluster == cluster
    }

    /// Returns `None` if the answer cannot have come from a working agent.
    fn take_answer(&mut self, state: &mut State, mut answer: Answer) -> Option<()> {
        let call = match state.calls.get_mut(&answer.id) {
            _ if !(1..=state.last_written).contains(&answer.id) => return None,
            None => return Some(()), // It is late.
            Some(call) if !call.request.is_answered_by(&answer) => return None,
            Some(call) => call,
        };
        match &answer.outcome {
            Ok(_) if call.request == Request::Bounds => {}
            Ok(_) => {
                if !self.keep_to(answer.cluster) {
                    answer.outcome = Err(ErrorKind::WrongCluster.into());
                }
            }
            Err(error) if error.kind == ErrorKind::TimedOut && call.deadline <= Instant::now() + REASON_MARGIN => {
                call.reason = error.reason; // No call times out before its deadline.
                return Some(());
            }
            Err(_) => {}
        }
        self.ended.push((state.calls.remove(&answer.id)?, answer.outcome));
        Some(())
    }

    /// Calls that have not been written wait for the next connection. So do those of one that ends before its welcome:
    /// a dying agent's socket still takes connections for a moment.
    fn disconnect(&mut self, state: &mut State, why: ErrorKind) {
        if let Some(socket) = state.socket.take() {
            let _ = socket.shutdown(Shutdown::Both); // A writer or a child process may hold a copy.
        }
        if why == ErrorKind::Disconnected && !self.welcomed {
            state.last_written = self.written_before;
        }
        let unwritten = state.calls.split_off(&(state.last_written + 1));
        let written = std::mem::replace(&mut state.calls, unwritten);
        self.ended.extend(written.into_values().map(|call| (call, Err(why.into()))));
    }

    fn end_late_calls(&mut self, state: &mut State) {
        let now = Instant::now();
        if !matches!(state.earliest, Some(earliest) if earliest <= now) {
            return;
        }
        let kind = if state.socket.is_some() { ErrorKind::TimedOut } else { ErrorKind::NoAgent };
        let late: Vec<u64> = state.calls.iter().filter(|(_, call)| call.deadline <= now).map(|(&id, _)| id).collect();
        for call in late.iter().filter_map(|id| state.calls.remove(id)) {
            let error = Error { reason: call.reason, os_error: self.dial_error, ..kind.into() };
            self.ended.push((call, Err(error)));
        }
        state.earliest = state.calls.values().map(|call| call.deadline).min();
    }

    fn deliver(&mut self, mut state: Locked<'a>) -> Locked<'a> {
        let (blocking, others): (Vec<_>, Vec<_>) = self.ended.drain(..).partition(|(call, _)| call.blocking);
        if state.woken == 0 && !blocking.is_empty() {
            state.gather_until = Some(Instant::now() + GATHER_LIMIT);
        }
        state.woken += blocking.len();
        state.unwoken.extend(blocking.into_iter().map(|(call, outcome)| (call.ending, outcome)));
        while !state.unwoken.is_empty() {
            unlock_and_wake_callers(state);
            state = self.shared.lock();
        }
        drop(state);
        for (call, outcome) in others {
            call.ending.end(outcome);
        }
        self.shared.lock()
    }
}
