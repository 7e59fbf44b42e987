# TiKV's bare client was served, and returned timestamp 0

Date: 2027-01-10. Known as CL1, and ranked as fixable by the review of the known issues.

- **How it showed.** With no fault, once any call's context had ended, the unwrapped client gave some caller 0 or an old value.
  The manual said to wrap it, and nothing checked.
- **Cause.** The fault is in that client's pool of requests. No reply can prevent it, but a client that gets no reply has no value to return.
- **Fix.** From cluster version 6, PD's stream gives timestamps only to a caller with the metadata `tso-safepd`, which
  `safepd.Announce()` sends. `--admit-unwrapped-pd` serves the rest. An agent asks one member of each cell for the version, on one kept
  connection, and only while it has such a caller. Below version 6 members note such callers, and agents that have one, for 12 s.
  `tso upgrade finalize` asks every member, and refuses while any is listed.
- **What lost.** All by reading.
  - A mark from `Wrap` alone, which would need no change to a program's source. The client has dialed by then, and the connections of its
    timestamp service are private. `Wrap` could mark the connection to its member, and the member could pass that on in how it spells
    addresses. Each reconnection would lose the mark, and fail calls in just the outages that matter.
  - A refusal in the calls of discovery. The constructor hides those errors, and the client then says only "tso client is nil".
  - An admission in the catalog. It needs a command, a gate and a place in backups, and the processes restart for the upgrade anyway.
  - The operator's client for the agent's question. It dials every member for each call, so 8,000 agents would make 24,000 handshakes a second.
- **Cost.** A break: a program needs one more argument, or the flag. An announced request pays one lookup of metadata. The command of
  release 0.4.0 finalizes without asking, and a member that the operator cannot reach names nobody.
- **What finalizing cannot name.** The test of the fixes found three callers that meet the refusal elsewhere (VA4, VA5): one behind an agent of 0.4.0,
  when that agent is upgraded; one whose cluster is restored by this build, and so begins at version 6; and one whose agent has no TCP, and so cannot
  learn the version. To serve while the version is unknown would leave such an agent open for good. So the upgrade step comes before any process is upgraded.
- **Tests.** `TestBareClientIsRefusedUnlessAnOperatorAdmitsIt`, in place of the marked test, and
  `TestUnwrappedPDClientsAreServedUntilTheUpgradeIsFinalizedAndHoldThatUp`.
