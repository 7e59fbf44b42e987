# A member went on from old memory though its kernel knew of the snapshot

Date: 2027-01-10. Found by the review of known bugs (R81, R84).

- **How it showed.** By reading. Members that resume together from snapshots of their memory answer as if nothing had
  happened, until a witness reaches them. Nothing listened for a hypervisor's notice.
- **Cause.** The protocol cannot tell: such members see just what they would after a pause.
- **Fix.** A hypervisor can change a machine's generation ID, which Linux 6.8 and later announce as a device event. A
  member that hears it replaces its process with a new one. That needs no supervisor, which an exit would. The new
  process grants nothing by old memory, and listens for witnesses before it restarts the store.
- **What is left.** The event comes a moment after the machine has resumed. Not every hypervisor or kernel sends it, and
  it does not reach a container with a user namespace of its own. The disks have gone back too, so R5 still applies.
- **Cost.** One socket. A member that is resumed by itself now restarts, where it used to go on.
- **Test.** `TestMembersStartAfreshWhenTheKernelSaysThatTheirMachinesHaveResumed` sends real processes an event in the
  driver's words. It has **not** been tried under a hypervisor, since none was at hand.
