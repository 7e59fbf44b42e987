# Any local user could pose as the agent

Date: 2027-01-05

- **How it showed.** The guides put the agent's socket in `/tmp`. In an independent check, another user made a socket
  there while the agent was down, and answered its callers.
- **Cause.** The socket's own mode was restricted, but not its directory's.
- **Fix.** The agent makes the directory if it is missing. It refuses one that all can write to, or that another user
  than root owns. The guides and the sidecar's manifest use a directory of their own.
- **Cost.** A socket directly in `/tmp` or in an `emptyDir` is refused.
- **Test.** `TestSocketIsRefusedWhereAnotherUserCouldReplaceIt`.
- **Still open.** Anyone can take the port of an agent that is down: `TestNobodyCanPoseAsAnAgentThatIsDown`.
