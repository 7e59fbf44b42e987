# A test's forked child hung under the address sanitizer

Date: 2027-01-09. Found by CI.

- **How it showed.** `TestAChildProcessThatHasItsParentsIDIsToldSoToo` timed out. On busy cores its driver hung in 56
  runs of 1,051 with the sanitizer, and in none of 1,500 without.
- **Cause.** The driver forks while a thread is starting. Most likely the child inherits a lock of the sanitizer's.
- **Fix.** Under the sanitizer, the driver forks only once its other threads sleep. The test also runs in a build
  without it, which forks at once.
- **A first fix** only took the sanitizer out of this test. That lost its checks, and left the other test of forks to
  chance: given that test's commands without a pause, the driver hung in 1 run of 500, and given this one's in 2. It now
  hangs in none of 1,500 each. Rust's driver hung in none of 4,500.
- **Cost.** None.
- **Tests.** The same, and `TestAChildProcessNeitherTakesNorSpoilsItsParentsAnswers`.
