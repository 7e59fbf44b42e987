# A server's proposals could stall the log

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, proposals of 4 MB kept honest calls waiting for 5 s, and once left the
  store without a leader, so that the key could not be revoked.
- **Cause.** Every proposal became an entry of the log, however long it was and however often it came.
- **Fix.** A member drops a proposal that lists far more groups than exist. Each address may propose 2,000 times a
  second at each member, or five times with the longest list.
- **Cost.** A server with over 200 groups that all run out of values at once has some of its early raises dropped. It
  repeats them.
- **Test.** `TestProposalsOfAServerCannotStopTheStore`, in the simulator.
- **Attacked.** In an independent check, one server took over all of 2,000 busy groups, and then the leader died. The
  longest wait was 3.4 s, so the limit did not shut an honest server out.
