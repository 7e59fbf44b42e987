# Another user could still replace the agent's socket

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The agent accepted four places in which another user then replaced its socket: a setgid directory
  that another group can write to, a directory with an ACL, a path through that user's symbolic link, and the volume of
  the sidecar's manifest.
- **Cause.** [The check](agent-socket.md) trusted the group of a setgid directory, and read only the directory's
  mode and owner. Anyone can write to an `emptyDir`, and so can rename the agent's directory in it.
- **Fix.** The agent refuses the first three. The manifest mounts the volume read-only in the database's container,
  where the socket still works. That was tried with a bind mount, and not under Kubernetes.
- **Cost.** A directory that has an ACL, or belongs to another group, must not be writable by its group. A setgid
  directory of mode 2750 still gives the socket to the callers' group.
- **What stays.** The directories above the socket's own are the operator's to guard, as docs/api.md says. The agent
  cannot judge them by their modes: an `emptyDir` is open to all, and only the mounts say who can reach it. ACLs are
  read only on Linux.
- **Test.** `TestSocketIsRefusedWhereAnotherGroupCouldReplaceIt`,
  `TestSocketIsRefusedWhereAnACLLetsAnotherUserReplaceIt`, `TestSocketIsRefusedBehindAnotherUsersSymbolicLink` and
  `TestOnlyTheAgentCanWriteToTheSidecarsVolume`.
