# The HAProxy example's gRPC client exited at a retryable refusal

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One server was cut off from the cluster, and not from HAProxy. The client exited with `UNAVAILABLE`
  after a second.
- **Cause.** A gRPC refusal is HTTP status 200 with a trailer, which HAProxy does not repeat.
- **Fix.** The client sets gRPC's own retry policy.
- **Cost.** None.
- **Test.** `TestGeneratedClientBehindHAProxyOutlivesAServerThatIsCutOff`.
  `TestGeneratedClientBehindHAProxyNeedsNoLogic` gained gRPC callers that repeat nothing, so that it still tests
  HAProxy's own retries.

**A reply that is cut short,** found by CI on 2027-01-10, in one call of 8,805. It ended with "server closed the stream without
sending trailers". gRPC writes a reply's trailers apart from its headers and data, and the server was killed in between. A relay
that ends the connection there gives the same error every time, and the Python client exited with `UNKNOWN`.

| remedy | result |
|---|---|
| `http-response wait-for-body`, so that HAProxy could repeat the call | It fails as before. HAProxy 2.6 takes the close for the reply's end, and has no supported way to look for trailers. |
| gRPC's retry policy | It does not apply once headers have come. |
| The server holds a reply's bytes until its trailers are written | Not built. gRPC has no such option, so a wrapper would have to parse frames, and tell calls from streams. |
| **The caller repeats such a call** | Chosen. The example does it, and the manual says so. |

`TestGeneratedClientBehindHAProxyNeedsNoLogic` asked for what no proxy can do. Its Go callers now repeat a call once if its headers had
come, and no other, so it still tests HAProxy's own retries. `TestCallThroughHAProxyOutlivesAServerThatDiesWithinItsReply` is new.
