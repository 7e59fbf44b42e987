# An agent listened where any user could take its place

Date: 2027-01-09. Known as K14, and called a limit. An independent review of the known issues showed it to be a choice.

- **How it showed.** An agent at port 7000 was killed. The user `nobody` took the port, and gave its caller timestamp 1.
- **Cause.** The agent only warned of such a port. It also assumed that ports below 1024 are safe, which is false in
  many containers.
- **Fix.** The agent reads `ip_unprivileged_port_start`, and refuses to start at or above it, unless it is given
  `--trust-local-users`.
- **Cost.** Such an agent needs a step before its upgrade. So does one that serves TiKV's client in most pods.
- **Test.** `TestNobodyCanPoseAsAnAgentThatIsDown`.
