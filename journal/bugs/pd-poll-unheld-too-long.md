# TiKV's client can take 12 s if its member falls silent 3 s after its server

Date: 2027-01-09. Found by the outside check with seed 47 (C290).

- **How it showed.** One call took 10.01 s, and would have taken 12 s had its member not returned.
- **Cause.** A member holds no poll for 3 s after a server's loss. A poll at the end of that time is answered at once,
  so the client notices the member's silence a whole interval later, and begins a third lookup there.
- **Tried, and undone.** Polls were held again 1 s after a loss. With the member cut off 3.1 s after the server, the
  longest wait then rose from 7.1 and 7.2 s to between 10.2 and 10.4 s, in four runs of four. The likely reason is that
  a client's first lookup also comes at 3 s, and is held if it looks like a poll. So that moment costs time whether
  calls are held or not, and holding is the more frequent loss.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestLateAMemberFallsSilentSoonAfterAServerIsLost`. The phase is narrow: six runs did not show the bug.
