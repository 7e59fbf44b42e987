//! Tells a process from its children. Its ID is not enough, since a child in a new PID namespace can have the same.
#![allow(unsafe_code)]

use std::alloc::{self, Layout};
use std::process;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::OnceLock;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Process {
    id: u32,
    generation: u64,
}

/// Whole pages of any usual size, which every child gets as zeros.
#[repr(C, align(65536))]
struct Wiped(AtomicU64);

impl Process {
    pub fn current() -> Self {
        static GENERATION: OnceLock<&Wiped> = OnceLock::new();
        /// A child inherits this, so its generation is above its ancestors'.
        static LAST: AtomicU64 = AtomicU64::new(0);
        let generation = &GENERATION.get_or_init(Wiped::new).0;
        if generation.load(SeqCst) == 0 {
            let _ = generation.compare_exchange(0, LAST.fetch_add(1, SeqCst) + 1, SeqCst, SeqCst);
        }
        Self { id: process::id(), generation: generation.load(SeqCst) }
    }
}

impl Wiped {
    fn new() -> &'static Self {
        let layout = Layout::new::<Self>();
        // SAFETY: zeros are a valid `Wiped`, and it is never freed. `Box::new` would first put it on the stack.
        let pages = unsafe { alloc::alloc_zeroed(layout).cast::<Self>().as_mut() };
        let pages = pages.unwrap_or_else(|| alloc::handle_alloc_error(layout));
        #[cfg(target_os = "linux")]
        {
            use std::os::raw::c_int;
            const MADV_WIPEONFORK: c_int = 18;
            extern "C" {
                fn madvise(address: *mut Wiped, length: usize, advice: c_int) -> c_int;
            }
            // SAFETY: nothing else is ever in these pages. It is only advice: the IDs are compared all the same.
            unsafe { madvise(pages, layout.size(), MADV_WIPEONFORK) };
        }
        pages
    }
}
