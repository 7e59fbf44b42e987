# The README named no operating system

Date: 2027-01-10. Found by the review of release 0.4.0 (RV9).

- **How it showed.** The Go client does not build for Windows, or FreeBSD, and nothing said so.
- **Cause.** `clock.Now` needs a clock that runs while the machine sleeps, and is written only for Linux and macOS.
- **Fix.** The README names those two. No system was added, so there is no cost and no test.
