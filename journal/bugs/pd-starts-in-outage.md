# TiKV's client never worked if it started in an outage

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A client that was made 100 s before its tenant could be served said "tso client is nil" for good:
  with the servers down, behind an agent whose cluster was down, or before `tso init`.
- **Cause.** The lookup of a server failed for a passing refusal, and an agent's first waited for a timestamp. The
  client's constructor tries 100 times, returns no error, and never tries again.
- **Fix.** An agent names itself without asking the cluster. A member that can name no server names itself, and
  forwards once it can.
- **Cost.** Such a client stays with the member for up to a minute. A store that fails between two calls of the
  constructor, and stays down for 100 s, still breaks the client; no process is there to answer.
- **Test.** `TestLateAClientThatStartsInAnOutageIsServedAfterIt`, which lowers the client's tries to three.
- **Still open.** `TestClientOutlivesAnOutageInTheMiddleOfItsConstructor` shows the case that is named under Cost.
