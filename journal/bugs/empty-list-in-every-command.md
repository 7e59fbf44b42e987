# Every command had a field that members of 0.4.0 do not know

Date: 2027-01-10. Found by a run of a fleet with mixed releases. It was never released.

- **How it showed.** With three members of 0.4.0 and a newer leader, `tso init` was confirmed, but few calls or none were served. After a
  blackout the store did not come back.
- **Cause.** A command's list of tenants may go ahead of it, and the command then names the list. That name was tagged to be omitted while
  zero. But the encoder omits no struct that it writes as an array, and an older member cannot take an entry that has an unknown field.
- **Fix.** The name has keys. That costs two bytes where it is used.
- **Test.** `TestFieldOfALaterVersionIsNotEncodedWhileItIsZero` looks at every field of a message, a catalog and a backup. It found no other.
