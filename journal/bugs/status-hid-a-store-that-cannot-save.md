# Nothing said that no majority could save (RE4)

Date: 2027-01-10. Found by the check of clients' records.

- **How it showed.** A zone was down, one disk hung, and a server died. Half of the tenants were unserved. The status said
  that this "mends itself within 10 s", and named the disk far down its list. The disk's own alert was only a ticket.
- **Cause.** Each member's disk was judged alone. Nothing counted how many could save.
- **Fix.** The status counts the members in reach that save, or that vote from memory. If they are too few, its first
  problem says so. `tso_store_cannot_save` exports that, and `TsoStoreCannotSave` pages after 15 s.
- **Cost.** None. The outage itself stays, as D240: see [what can be done without a save](../decisions/without-a-save.md).
- **Tests.** `TestStatusSaysWhetherAHungDiskKeepsTheStoreFromSaving`, `TestStatusSaysFirstThatNoMajorityCanSave`, and a
  case in `alerts_test.yml`.
