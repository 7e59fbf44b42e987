use std::future::Future;
use std::panic::{self, AssertUnwindSafe};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use crate::process::Process;
use crate::{Error, ErrorKind, Timestamp};

pub(crate) type Outcome = Result<Values, Error>;

/// The timestamps of an answer. Only bounds have a `max`, and their `first` is the minimum.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Values {
    pub first: Timestamp,
    pub max: Timestamp,
}

#[derive(Debug, Default)]
struct Slot {
    outcome: Option<Outcome>,
    waker: Option<Waker>,
}

/// A call that has begun. Await it on any executor, or block in [`Call::wait`]. It is safe to drop at any time.
#[derive(Debug)]
#[must_use = "the call takes timestamps whether or not anybody reads them"]
pub struct Call {
    slot: Arc<Mutex<Slot>>,
    pub(crate) process: Process,
}

/// The right to end a call.
pub(crate) struct Ending(Arc<Mutex<Slot>>);

impl Call {
    pub(crate) fn new() -> (Self, Ending) {
        let slot = Arc::<Mutex<Slot>>::default();
        (Self { slot: slot.clone(), process: Process::current() }, Ending(slot))
    }

    pub(crate) fn failed(why: ErrorKind) -> Self {
        let (call, ending) = Self::new();
        ending.end(Err(why.into()));
        call
    }

    /// Blocks until the call has ended.
    pub fn wait(self) -> Result<Timestamp, Error> {
        Ok(self.wait_for_outcome()?.first)
    }

    pub(crate) fn wait_for_outcome(self) -> Outcome {
        let waker = Waker::from(Arc::new(Unpark(thread::current())));
        loop {
            match self.poll_outcome(&waker) {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => thread::park(),
            }
        }
    }

    fn poll_outcome(&self, waker: &Waker) -> Poll<Outcome> {
        if Process::current() != self.process {
            return Poll::Ready(Err(ErrorKind::Forked.into())); // The parent gets the timestamp.
        }
        let mut slot = self.slot.lock().unwrap();
        match slot.outcome.clone() {
            Some(outcome) => Poll::Ready(outcome),
            None => {
                slot.waker = Some(waker.clone());
                Poll::Pending
            }
        }
    }
}

impl Future for Call {
    type Output = Result<Timestamp, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_outcome(context.waker()).map_ok(|values| values.first)
    }
}

impl Ending {
    /// It runs the executor's code, so no lock may be held.
    pub(crate) fn end(self, outcome: Outcome) {
        let mut slot = self.0.lock().unwrap();
        slot.outcome = Some(outcome);
        let waker = slot.waker.take();
        drop(slot);
        if let Some(waker) = waker {
            // A waker that panics must not take the client's thread, and every other call, with it.
            let _ = panic::catch_unwind(AssertUnwindSafe(|| waker.wake()));
        }
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
