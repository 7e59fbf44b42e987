# A cell without servers took a healthy tenant

Date: 2027-01-10.

- **Found by** the test of cells.
- **How it showed.** The transfer exited 0, and the tenant stopped.
- **Cause.** The destination checked only its room.
- **Fix.** Its leader places no offer while it hears no server, and says so. The source serves on, and offers again.
- **Cost.** Both stores log the vain offers, about ten times a second.
- **Test.** `TestDestinationWithoutServersStopsNobody`.
