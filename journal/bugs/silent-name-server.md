# A new client took over 10 s if its first name server was silent

Date: 2027-01-06. Found by the review of e69f4ed.

- **How it showed.** The review found it. With the first of two name servers silent, as when a zone is lost, a new Go
  client was served after 10.1 to 10.3 s.
- **Cause.** The system's resolver waits 5 s for each name server in turn. The client looks up a member, and only then
  learns a server's name.
- **Fix.** A lookup that has taken 0.5 s is repeated beside the first, by Go's resolver, without the first name server.
  After 1 s it is repeated without the first two. The first address wins, and only the system's own lookup can fail it
  (`net/resolve/lookup.go`). The cluster's processes look each other up in the same way. The client is served after 1 s.
- **Cost.** A slow lookup makes up to two more, at other name servers. Those go by `resolv.conf` and the hosts file, and
  not by any other source in `nsswitch.conf`.
- **Test.** `TestLateANewClientIsServedThoughOneNameServerIsSilent`, which failed before.
- **Attacked.** An independent tester found that operators' commands still used the system's resolver alone, and failed.
  They now look names up in the same way: `TestCommandsWorkThoughOneNameServerIsSilent`.
