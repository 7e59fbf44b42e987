# `tso status` named primaries while every server was dead

Date: 2027-01-05

- **How it showed.** With every server dead, the groups still had their primaries in `tso status`.
- **Cause.** No server is revoked until another could take over, and the status copied the catalog.
- **Fix.** A leader that has heard no server for the longest lease, 3 s, shows no primaries.
- **Cost.** None.
- **Test.** `TestStatusNamesNoPrimaryOnceEveryServerIsDead`.
