# An agent does not remember its cluster across a restart

Date: 2027-01-10

- **Problem.** I4: an agent that starts with no `--cluster` goes over to another cluster that has taken all its addresses, without TLS or under
  the same authority. The review of the known issues suggested two remedies for a restart.
- **Choice.** Neither is built. Both were weighed by reading, and none was run.
- **Deciding fact.** The shipped layout gives each cluster its own authority, so it does not have the bug. Each remedy costs that layout something.

| remedy | what it costs |
|---|---|
| the ID in the shipped settings | An agent with `--cluster` follows no restore, so every database's agent would need a change in a disaster. The ID does not exist when the chart is installed. |
| a file with the founder's ID | A sidecar has no volume that outlasts its pod, so the file would be missing where addresses are reused most. Where it lasts, it strands every agent after a new `tso init`, as at each start of `tso dev`. |

The libraries already name their first cluster to a restarted agent, and so do HTTP and gRPC callers that send `cluster` back.
[TiKV's client can now name one too](../bugs/pd-ignored-the-named-cluster.md). What is left is a caller that names none, behind an agent that
restarts. A file is still worth a trial for agents under systemd, with the rule of a server's file: an empty cluster is joined, and one with
tenants needs `--cluster` once.
