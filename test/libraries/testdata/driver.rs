//! The driver of clients/rust. ../drivers/driver.go has its commands.

use std::future::Future;
use std::io::{self, BufWriter, Write};
use std::pin::Pin;
use std::sync::{mpsc, Arc, Mutex};
use std::task::{Context, Wake};
use std::time::{Duration, Instant};
use std::{env, fs, process, thread};

use tso::{Client, Error, Timestamp};

extern "C" {
    fn fork() -> i32;
    fn wait(status: *mut i32) -> i32;
    fn unshare(flags: i32) -> i32;
    fn alarm(seconds: u32) -> u32;
    fn prctl(option: i32, ...) -> i32;
}

/// A task of an executor that has one thread.
struct Task {
    future: Mutex<Option<Pin<Box<dyn Future<Output = ()> + Send>>>>,
    queue: Executor,
}

type Executor = mpsc::Sender<Arc<Task>>;

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.queue.send(self.clone()).unwrap();
    }
}

fn spawn(queue: &Executor, future: impl Future<Output = ()> + Send + 'static) {
    Arc::new(Task { future: Mutex::new(Some(Box::pin(future))), queue: queue.clone() }).wake();
}

fn execute(tasks: mpsc::Receiver<Arc<Task>>) {
    for task in tasks {
        let (waker, mut future) = (task.clone().into(), task.future.lock().unwrap());
        if future.as_mut().is_some_and(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready()) {
            *future = None;
        }
    }
}

fn reply(tag: &str, outcome: Result<Timestamp, Error>) {
    match outcome {
        Ok(first) => println!("{tag} ok {first}"),
        Err(error) => {
            let snake = |c: char| if c.is_uppercase() { format!("_{}", c.to_lowercase()) } else { c.into() };
            let status: String = format!("{:?}", error.kind()).chars().map(snake).collect();
            println!("{tag} {} {} {error}", &status[1..], error.is_retryable());
        }
    }
}

fn load(client: &Arc<Client>, executor: &Executor, words: &[&str]) -> Result<Timestamp, Error> {
    let [callers, tenants, ms] = [1, 2, 3].map(|i| words[i].parse::<u64>().unwrap());
    let (blocking, began, (report, reports)) = (words[0] == "blocking", Instant::now(), mpsc::channel());
    for mut turn in 0..callers {
        let (client, report) = (client.clone(), report.clone());
        let caller = async move {
            let mut records = Vec::new();
            loop {
                let (tenant, sent) = (turn % tenants + 1, began.elapsed());
                let outcome = if blocking { client.next(tenant) } else { client.next_async(tenant).await };
                let (received, failed) = (began.elapsed(), outcome.is_err());
                records.push((tenant, sent, received, outcome));
                turn += 1;
                if failed || received >= Duration::from_millis(ms) {
                    return report.send(records).unwrap();
                }
            }
        };
        if blocking {
            let (own, tasks) = mpsc::channel();
            spawn(&own, caller);
            thread::spawn(|| execute(tasks));
        } else {
            spawn(executor, caller);
        }
    }
    let all: Vec<_> = reports.iter().take(callers as usize).collect();
    let mut file = BufWriter::new(fs::File::create(words[4]).unwrap());
    for (tenant, sent, received, outcome) in all.into_iter().flatten() {
        writeln!(file, "{tenant} {} {} {}", sent.as_nanos(), received.as_nanos(), outcome?).unwrap();
    }
    Ok(Timestamp(0))
}

fn in_child(work: impl FnOnce()) {
    let stdout = io::stdout().lock(); // So that no other thread holds it at the fork.
    let mut status = 0;
    // SAFETY: the child uses only the allocator, which the C library keeps usable, and the locks that it holds.
    if unsafe { fork() } == 0 {
        work();
        process::exit(0);
    }
    drop(stdout);
    // SAFETY: `status` is valid for a write.
    assert!(unsafe { wait(&mut status) } > 0 && status == 0);
}

/// Does some work in the first process of a new PID namespace, which is ended if it hangs.
fn as_process_1(work: impl FnOnce()) {
    const CLONE_NEWPID: i32 = 0x2000_0000;
    const PR_SET_PDEATHSIG: i32 = 1;
    const SIGKILL: usize = 9;
    in_child(|| {
        // SAFETY: none of these calls takes a pointer.
        assert!(unsafe { alarm(30) == 0 && unshare(CLONE_NEWPID) == 0 });
        in_child(|| {
            assert!(unsafe { prctl(PR_SET_PDEATHSIG, SIGKILL) } == 0);
            work();
        });
    });
}

fn main() {
    let args: Vec<String> = env::args().collect();
    let mut client = Some(Arc::new(Client::with_cluster(&args[1], args[2].parse().unwrap()).unwrap()));
    let (executor, tasks) = mpsc::channel();
    thread::spawn(|| execute(tasks));
    for line in io::stdin().lines().map(Result::unwrap) {
        let words: Vec<&str> = line.split(' ').collect();
        let tag = words[0].to_owned();
        if words[1] == "close" {
            client = None;
            reply(&tag, Ok(Timestamp(0)));
            continue;
        }
        let own = client.as_ref().unwrap();
        if words[1] == "load" {
            reply(&tag, load(own, &executor, &words[2..]));
            continue;
        }
        let [count, ms] = [3, 4].map(|i| words[i].parse::<i128>().unwrap());
        let (tenant, argument, count, timeout) =
            (words[2].parse().unwrap(), count as u64, count as u32, Duration::from_millis(ms.max(0) as u64));
        match words[1] {
            "blocking" => {
                let own = own.clone();
                thread::spawn(move || reply(&tag, own.reserve(tenant, count, timeout)));
            }
            "min" => reply(&tag, own.bounds(timeout).map(|bounds| bounds.min)),
            "max" => reply(&tag, own.bounds(timeout).map(|bounds| bounds.max)),
            "above" => reply(&tag, own.next_above(tenant, Timestamp(argument), timeout)),
            "recent" => {
                let stale = own.recent(tenant, Duration::from_millis(argument), timeout);
                reply(&tag, stale.map(|stale| Timestamp(stale.0)));
            }
            "validate" => {
                reply(&tag, own.validate(tenant, Timestamp(argument), timeout).map(|safe| Timestamp(safe.into())))
            }
            "inherited" => in_child(|| reply(&tag, client.take().unwrap().reserve(tenant, count, timeout))),
            "namesake" => as_process_1(|| {
                let own = Client::new(&args[1]).unwrap();
                as_process_1(|| reply(&tag, own.reserve(tenant, count, timeout)));
            }),
            "reopened" => in_child(|| reply(&tag, Client::new(&args[1]).unwrap().reserve(tenant, count, timeout))),
            _ => {
                let call = own.reserve_async(tenant, count, timeout);
                spawn(&executor, async move { reply(&tag, call.await) });
            }
        }
    }
}
