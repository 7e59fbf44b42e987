# A restart of the agent cut off its callers in containers

**How it showed.** systemd deletes a unit's `RuntimeDirectory` when it stops. A container that mounted `/run/tso` kept the deleted
directory, and got no timestamp until it was made anew. systemd was imitated, by its manual.

**Fix.** `RuntimeDirectoryPreserve=yes`. The guide now gives an agent under Docker a directory of the host, and tells callers to
mount the directory and not the socket. The sidecar's `emptyDir` already outlasts its container.

**Test.** `TestACallerInAContainerReachesAnAgentThatHasRestarted`.
