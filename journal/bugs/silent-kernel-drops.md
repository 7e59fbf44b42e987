# What the kernel dropped or refused was reported nowhere

Date: 2027-01-10

- **How it showed.** A server's kernel refused over 1,200 replies with `EPERM`, as it does when the conntrack table is
  full. With the usual limit of 208 KiB on buffers, pauses of 0.1 s made it drop 310 to 637 requests. No metric or log
  line said so.
- **Cause.** Senders threw the error away, and nothing read a socket's count of drops. The guide also said that root
  needs no higher limit, but what counts is `CAP_NET_ADMIN`.
- **Fix.** Package `udp` counts failed sends by their error, and reads `SO_MEMINFO`. Servers and members export both, log
  them every 10 s, and warn at their start if they got a short buffer.
- **Cost.** A lock for each failed send. `tso status` does not show these losses, and an agent does not report its own.
  `sendmmsg` hides an error that follows a success. The packet is then tried again, so only its second failure counts.
- **Tests.** `TestFailedSendsAreCountedByTheirError` and `TestSocketKnowsThatItsBufferIsShortAndCountsWhatOverflows` in
  `internal/net/udp`, `TestOnlyTheKernelsNewLossesAreLogged` in `internal/node`, and the alert's own.
