# Groups stayed sealed where large datagrams were dropped

Date: 2027-01-09. Found by an independent test of the cluster under faults.

- **How it showed.** A firewall dropped only large datagrams between servers and members. A drain never ended, and its
  tenants went unserved until the rule was removed.
- **Cause.** A confirmation of seals went only by datagram, and grows with its groups. Renewals are small and still
  arrived, so the members reported no trouble, and nothing fell back on the link.
- **Fix.** A confirmation of over 256 bytes goes on the link too.
- **Cost.** A member usually gets such a confirmation twice.
- **Tests.** `TestLargeConfirmationGoesOnTheLinkToo`, and the episode `small-datagrams` of the outside check.
