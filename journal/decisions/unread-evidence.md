# Evidence that is unread holds the command

Date: 2027-01-10.

**Problem.** A new store took a server's silence to mean that its files had nothing against an init or a restore. One
dropped message was enough to send a tenant back an hour ([bug](../bugs/revoked-keys-silenced-the-files.md)). Three more
bugs had the same shape: a member that lagged, a view that lagged, and a file that could not be read.

**Choice.** The store asks, and the absence of an answer is a state of its own. Each server that a store with no groups
has heard of is *read*, *unread* or *overruled*. The answer is one message, of at most about 670 KB, so it is read whole
or not at all. Nothing expires. No rule of the catalog and no stored format changes, so all of it holds at version 5.

## Options

All but the last were judged on paper.

| option | why not |
|---|---|
| Raise the limit of 32 KiB. | It mends one cause of silence. A cut link, a damaged file or a late message would still pass. Each message also cost a pass over all servers' keys: 12 million steps for 1,000 servers with 12,288 keys. |
| Send the keys in parts. | The member must then know when it has all parts, of which edition. One message needs neither. |
| Make the files part of the registration. | Registration goes through the log, and a new leader would list servers whose files it has never seen. It also says nothing of a server that renews and cannot register, such as one of 0.4.0 in a store of version 6. |
| Keep pushing four times a second, with a count. | Up to 250 KB, to every member, from every server, for as long as the store is empty. |
| **Ask, with a token for each process.** | Chosen. An answer is sent once to each member. Keys are merged as they come, so an answer costs only its own length. |

**Wrong guesses.** The answer first named the server's incarnation. A late renewal of an earlier incarnation would then
have left the server unread for good, so it repeats a token instead. The new position beside a mark was first a value
with `omitzero`. The encoder wrote it into every message, and members under TLS dropped all that servers said. The tests
without TLS passed.

**Release 0.4.0.** Its servers answer no question, and never say that they have no file. Their files count as read once
two reports of load have come by the same link, a second apart, or once they rest, which they do in such a store only
with no file. For its members, a server goes on pushing, with no more keys than fit 32 KiB, until version 6.

**A restore's go-ahead.** It is `tso restore` that compares the files with its plan. So a go-ahead counts only if the
leader asked for it after the last file brought news. That needs nothing of the command, and so holds for older ones.

**Cost.** An init waits one round trip for each server's answer, and a second or two for a server of 0.4.0. A server
that was heard and then died before it answered must be overruled by name. The request path is unchanged.

## Every input of servers and members

| input | when it was missing | now |
|---|---|---|
| **To an init or a restore** | | |
| A server's word is too large | passed | Limits follow from the contents. A test sends the largest value of each field. |
| It is lost or late, or TCP to the leader is cut | passed | Holds. |
| The server stops after it has spoken | forgotten in 10 s | Counts until it is overruled. |
| The members then restart | forgotten | Every server in the catalog is unread again, whatever its state. One that never registered is still forgotten, since only memory names it. |
| The server restarts with other files | a race | It is asked again. |
| A server of 0.4.0 exits, since the store is too new | passed | Holds. |
| A running server of the old cluster is overruled as a witness | a race with its files | It is asked too, and holds. |
| Such a server stops before the new store has formed | forgotten | Open. A store that has not formed asks nobody, so the server counts as one that it has never heard of. |
| A file is damaged, of a newer format or slow; a directory cannot be listed | a line in a log | Holds, and the refusal names the file. |
| A 33rd cluster, or too many advances | dropped | The store has room for twice what a server can have. More holds. |
| Keys that two servers list are not yet revoked | the init won the race | Holds until they are committed. |
| Those keys do not fit the list | dropped | Holds, unless they have expired or the backup has them. |
| Files are read just after the go-ahead | passed | The go-ahead is asked for again. |
| Over 256 advances | the highest offset stands for the rest | Unchanged. |
| Files beyond the last 32 | deleted | Unchanged. 32 later clusters have each been held to them. |
| A directory that does not exist, that the server may not reach, or that is another user's | nothing | Unchanged. A first init must pass in a container with no home, and a stranger's directory must not hold it. |
| A server that the store has never heard of | nothing | Unchanged: R11. Nothing names it. |
| **To a choice of cluster** | | |
| The only member that answers lags, or has an empty disk | "no tenants yet" | It says that it is unsure until a read has found it current. |
| The same, of a sibling that was replaced | joined | Likewise, also with `--cluster`. |
| The server's own file is from before that sibling had tenants | joined unasked | It asks. |
| Only another cluster's servers answer | joined | A server with a file of its own cluster waits for a member. |
| A lagging member of 0.4.0 answers | joined | Another member's word outranks it, until the first view. Alone, it can still mislead. |
| The file of its cluster, or of a successor, cannot be read | joined anyone | The file's name stands for a cluster that had tenants. |
| The directory hangs before it is listed | joins anyone | Unchanged. A server must serve on a hung disk, and knows not even that there is a file. |
| **To a confirmation** | | |
| The mark is saved before the view has the key, the offset or the members | counted | It is not reported until the view has caught up. |
| A view that lags overwrites the file's keys | possible after a restart | Only a view that has reached the mark is copied. |
| An advance changes the list but not the highest offset | saved with the next mark | The whole file is compared. |
| Most servers cannot save for 0.5 s | confirmed | Unchanged: R5. A revocation must succeed though their disks hang. |
| **To a restart of the store** | | |
| A testimony with 1,500 changes of members | fitted 32 KiB with little to spare | Its limit is derived. |
| A server is silent, or its file is damaged | no witness | Unchanged: R5. The store must serve within 10 s of a blackout without any one server. Copies of directories need servers' marks *for* them, so there a damaged file already holds. |
| A member's log has an unknown field | the member stops | Unchanged. |

The test of the largest values found two more fields that could pass their limits, neither of them evidence. Twelve
replies that each name another cell's 16 addresses took 32,809 bytes. And a report of load had no bound on its rates by
zone.

## Remedies for known issues

- **KN8.** Its second half is [fixed](../bugs/file-from-fast-clocks-was-a-witness.md). Its first half needs release
  0.3.0 to rewrite a file, which drops the record of an overruling. No later build can tell that file from one whose
  server had joined a replaced cluster by mistake, where the halt is right. The floor at version 5 now rules out
  that rollback.
- **R81 and R84.** A member now [starts afresh](../bugs/resumed-member-ignored-the-notice.md) when Linux announces a new
  generation ID. That narrows both, and ends neither.
- **K73: a new signing key at each change of members.** Not built, since on paper it trades a halt for a wrong answer. A
  store that has gone back to before a change knows just what a thief with a former disk knows. It must accept marks
  that were signed after the change, or it goes back unnoticed. With a shared key, whoever can check those can make
  them. A public key does not help if the old key certifies the new one, since the thief has the old key. Marks would
  have to be signed with members' TLS keys, which can be revoked, and carry their certificates. That is a new format of
  marks and files, for which there was no time.
- **KN34: two servers' keys can revoke any key in an empty store.** Not built. A new store shares no secret with the old
  one, so each of 12,288 entries would have to carry its operator's signature and certificate. To ask for more servers
  instead would lose real revocations in a fleet of three. The thief must act while the store is empty, and the remedy
  is another certificate.
- **KN34: a process that is cut off shows its status to a revoked key.** Not changed. It cannot tell which keys have
  been revoked meanwhile, so it could only refuse all, and would blind the operators in every outage.
- **KN34: forged datagrams crowd out real ones.** Not changed. The kernel drops them before a process can check a key.
