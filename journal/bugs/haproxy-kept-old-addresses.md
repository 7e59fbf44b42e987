# The HAProxy example kept its servers' old addresses

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Three servers, given by name, restarted at new IP addresses. HAProxy answered 503 from then on.
- **Cause.** HAProxy looks a name up only as it starts, unless it is given a name server.
- **Fix.** With `NAMESERVER`, the example looks the names up every second. That is not the default, because HAProxy's
  own resolver reads neither `/etc/hosts` nor the search domains, and so would drop servers whose names work now.
- **Attacked.** An independent tester found that HAProxy then used only one of the servers that share a host name, and
  dropped every server after 30 s in which the name server denied their names. Two more settings mend both. The second
  was run by that tester, and has no test here.
- **Cost.** None.
- **Test.** `TestHAProxyFollowsServersToNewAddresses`.
