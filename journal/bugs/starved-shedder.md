# A flood outlasted itself on a server that was short of CPU

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A flood of 3 s kept other callers waiting for 15 to 22 s, in
  `TestFloodOfForwardedRequestsCostsNoServerItsLease` under the race detector, beside twelve busy loops on three cores.
- **Cause.** The shedder cut each tenant's share by one step for each *read* that ended an interval of 5 ms, and needs
  about 20 steps. A starved reader's read lasts for many intervals, so it served nearly all of the flood's backlog.
- **Fix.** While a queue stands, a long read counts as all the intervals that it lasted.
- **Cost.** A reader that stalls just when a queue has begun to stand now sheds at once, where it had 20 ms of grace.
- **Test.** `TestStarvedReaderGetsThroughAFloodsBacklogInTime`, in `internal/core/shed`.
- **Attacked.** An independent check took the fix out, and the test failed. It then spread the same backlog over more
  tenants and senders. With one of either, it took about 5 s. With 50 of each it took 14 s, and with 2,000 tenants and
  500 senders 55 s.
- **The second fix.** Each tenant kept a least share in every read, however long the read lasted, so an even flood was
  never shed. Once a queue has stood for 2 s, the share may now fall below one request, until one in 15 is served or the
  queue is empty. That also drops some requests that would have been in time. The test is
  `TestStarvedReaderGetsThroughAnEvenFloodsBacklogInTime`.
