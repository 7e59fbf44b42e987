# No tenant was called unknown while full disks left no leader

Date: 2027-01-09. Known as D45, and shown on real processes by an independent check of clients' records (RC5).

- **How it showed.** With one member of four dead and the leader's disk hung, calls for an unknown tenant hung.
- **Cause.** A member refused every read while it knew of no leader. But a read asks a majority what they have saved, and
  needs no leader.
- **Fix.** A member also reads while a majority grants and some disk cannot save. The rule of the read is unchanged.
- **Cost.** Such a read can take 0.5 s to be refused, where it was refused at once.
- **Test.** `TestTenantIsCalledUnknownThoughFullDisksLeaveNoLeader`.
