# Telling a client why it is refused

Date: 2027-01-05

- **Problem.** A client with a revoked or expired certificate waited until its deadline, and `tso get` blamed the store.
  So did a client that forgot `--tls`.
- **Choice.** The client remembers how its connections failed, and ends its calls with `ErrRejected` once most of the
  store has rejected it.
- **Deciding figure.** The options were reasoned. With one member down, on a very busy machine, the Go client was told
  in 0.6 to 1.4 s, and operators' commands in 0.1 to 0.8 s.

---

A process ignores a datagram that it cannot authenticate, so only a connection can carry the reason. The options were only reasoned about.

| option | why not |
|---|---|
| Answer a bad datagram with the reason | Anyone can forge that answer from any address, and it makes every process a reflector |
| Open a connection to diagnose, after a second of silence | In an outage 8,000 clients would each add a handshake. Trouble must make no work |
| Check the certificate's expiry in the client | It covers one cause in four, and trusts a clock that does not decide the matter |
| Close the client at the first rejection | Some rejections come before any authentication. One forged packet would end a database's client, and new files could not revive it |
| **Use the errors of the connections that the client makes anyway,** for a ticket or a stream | |

Three things limit a forger. It must answer at a majority of the store's addresses. Any reply from anywhere wipes the record, and the rejection
that ends the calls must come after the majority is complete, so a client that is being served never notices. And nothing is
permanent: the next call connects again. `TestForgedRejectionsDoNotOutlastTheForger` takes all the store's addresses while it is down.

- A process without TLS used to close a TLS connection in silence, which looks like overload. It now writes one line of plain HTTP first.
- Rejections are recognised by their text, because gRPC flattens a handshake's error into a string. `test/security/rejection_test.go` fails if Go rewords one.
- gRPC sometimes reports "broken pipe" in place of the alert. So a later, vaguer failure does not replace a rejection.

## The hook

One function sees each call's tenant, count, wait and error. An interface with a method for each event would have tied the public API to the core's
internals, which change in every round. Unused, the hook costs a test for nil, and `TestWarmCallAllocatesNothing` still holds.
