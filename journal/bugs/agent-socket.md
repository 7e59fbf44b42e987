# Any local user could pose as the agent

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** The guides put the agent's socket in `/tmp`. In an independent check, another user made a socket
  there while the agent was down, and answered its callers.
- **Cause.** The socket's own mode was restricted, but not its directory's.
- **Fix.** The agent makes the directory if it is missing. It refuses one that all can write to, or that another user
  than root owns. The guides and the sidecar's manifest use a directory of their own.
- **Cost.** A socket directly in `/tmp` or in an `emptyDir` is refused.
- **Test.** `TestSocketIsRefusedWhereAnotherUserCouldReplaceIt`.
- **A port.** TiKV's client cannot use a socket, and the guides gave it port 7000, which any user could take. They now
  give a port below 1024, which the kernel keeps for root, and a new systemd unit has the capability to bind it. That
  guards the port from boot. A socket that systemd holds would guard it only while its unit is up.
  `TestNobodyCanPoseAsAnAgentThatIsDown` tries each such port as another user.
- **What stays.** An operator may still choose a higher port. While the agent is down, no process of the oracle runs on
  that machine, and a plain caller checks nothing about who answers. So nothing that the oracle does can come between
  them. TLS on the listener would help only callers that are changed to demand it. That case of the test is expected
  to fail.
- **Attacked.** An independent check found that a directory which another group can write to was accepted. It is now
  refused: `TestSocketIsRefusedWhereAnotherGroupCouldReplaceIt`.
