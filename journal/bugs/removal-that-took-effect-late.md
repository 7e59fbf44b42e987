# A removal that full disks held up took effect later, and stopped all service

- **How it showed.** `TestStuckRemovalStopsNoClientThoughAnotherMemberIsDead` failed now and then. Two disks of four
  were full, the removal of one of those members timed out, and the other died. Ten seconds later the removal took
  effect, and left three seats with one dead.
- **Cause.** The leader proposes a removal only if a majority of those that stay are healthy. But a disk is unhealthy
  only if a majority's are quicker, so with half of them full, all were healthy. The entry then waited in the log, where
  nobody can call it off. The test's last act gave the removed member room, and that member's save committed the entry.
  The rig's final check raced with that save, which is retried every 0.5 s, and usually won.
- **Wrong guess.** That the full disk had let one save through. It had not.
- **Fix.** A removal waits until a majority of those that stay have quick disks, or have saved all that the leader has
  (`lacksDisks`, in `core/store/reconfig`). The command says so.
- **What is left.** A disk can still fill just as the entry is proposed. That is a fault in the middle of a change: M66.
- **Test.** `TestRemovalThatFullDisksHeldUpStopsNoServiceOnceThereIsRoom`. The test above now demands a commit and a
  failover once there is room, and so fails without the fix. No test gives room back in a deferred call.
