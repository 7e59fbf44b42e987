# The Kubernetes guide did not rule out two processes under one name

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** By reading. To replace a disk, the guide said to delete the pod. On a node that is only cut off,
  that hangs until it is forced, and then two processes have one member's address.
- **Cause.** The rule that the old machine must be off was only in docs/recovery.md.
- **Fix.** deploy/README.md states it for pods and nodes. There is no cost, and no test.
