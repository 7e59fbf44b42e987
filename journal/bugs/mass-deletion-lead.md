# A creation took the lead of tenants that had just been deleted

Date: 2027-01-08. It was known issue T95.

- **How it showed.** After over 1,024 deletions from a group that was ahead, a new tenant's group jumped as far.
- **Cause.** A separate table held the closing ceilings that were ahead of the clock, and the watermark took its overflow.
- **Fix.** The table is gone. The record of each deletion, of which the catalog keeps 200,000, holds the closing ceiling.
- **Cost.** Eight bytes a record. A lead still spreads if 200,000 further tenants are deleted while it lasts.
- **Test.** `TestManyTenantsDeletedAheadPassTheirLeadToNoOtherGroup`.
