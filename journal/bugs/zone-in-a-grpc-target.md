# No command reached a store whose addresses had an IPv6 zone

Date: 2027-01-09. Found by an independent test that followed other systems' public reports (FD7).

- **How it showed.** Every command failed with "invalid URL escape".
- **Cause.** The address went into gRPC's target, which is a URL, unescaped.
- **Fix.** It is escaped.
- **Cost.** None.
- **Test.** `TestAnAddressMayHaveAnIPv6Zone`.
