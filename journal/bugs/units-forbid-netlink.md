# Under systemd a process could not list its IPs

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** By reading. A process that advertises a secondary IP would reply from the primary one, and a
  stateful firewall would drop the replies.
- **Cause.** Go lists IPs through netlink, and `RestrictAddressFamilies` left that family out.
- **Fix.** The units allow `AF_NETLINK`.
- **Cost.** The process can read the machine's network settings. It has no capability to change them.
- **Test.** `TestSystemdUnitsLetAProcessListItsIPs` reads the units, which have not been run under systemd.
