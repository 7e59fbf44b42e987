# A scenario restarted the store while a server's mark was still on its way

Date: 2027-01-10. Found by seed 2 of `TestOverrulingThatComesOnceTheStoreServesSilencesNoMemberLater`. At 159d6021 it fails under seeds 28 and 60.

- **Cause.** The scenario powers the servers off and starts members on old disks at one instant. A mark that was in flight told a
  member of the advance, and the store rightly refused to restart. The scenario needs it to restart.
- **Fix.** It lets 100 ms pass first, as `LoseAnAddition` does. No assertion has changed, and seeds 1 to 60 pass.
