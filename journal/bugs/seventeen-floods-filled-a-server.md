# A key for a few tenants could take all of a server's room for waiting requests

Date: 2027-01-09. Found by a review of the threat model.

- **How it showed.** By reading, and then in a test of the server's core: after floods for one tenant after another, a
  quiet tenant's request was refused as overloaded.
- **Cause.** A tenant could have as many requests waiting as there were free places. Floods that begin together leave
  some free, but each later one halves what is left, so 17 in turn leave none.
- **Fix.** A quarter of the places are kept for tenants that have fewer than four requests waiting, and fewer still as
  those places fill.
- **Cost.** Several floods together get three quarters of the places at most.
- **Still a limit.** A key for over 8,000 tenants can fill the kept places too. The core knows tenants, and not keys.
- **Test.** `TestFloodsOfThousandsOfTenantsLeaveAForwarderRoomForOthers`.
