# `tso status` cut a bracket off an IPv6 standby

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The first standby was printed as `::1]:7103`.
- **Cause.** The table trimmed every bracket from the ends of the list.
- **Fix.** It takes off only the list's own.
- **Cost.** None.
- **Test.** `TestTableKeepsTheBracketsOfIPv6Standbys`.
