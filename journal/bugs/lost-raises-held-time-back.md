# A primary whose raises were lost fell behind real time (J52)

Date: 2027-01-10. Found by the simulator's judge of lag, and listed as a limit. A review of the known issues found no
argument for that.

- **How it showed.** A server kept its lease, but nothing that it proposed arrived. After 3 s of waiting it gave late values,
  though the store could save.
- **Cause.** Only a server could ask for its ceilings, unless it rested.
- **It was no limit.** A server that serves is exchanging renewals and grants with a majority, and grants can carry a ceiling.
- **Fix.** From cluster version 6, the leader raises a server that it hears, that has had no raise for 1.5 s, and whose ceilings
  are under 1.5 s ahead. It uses the entry of resting servers, which `spec/blanket.pml` models, with nothing passed. The server
  still counts its own raises as unanswered, and so is still dismissed if another can take over.
- **Cost.** Up to two more entries a second, and only while raises are overdue.
- **What stays.** The leader must hear the server's renewals. A server that reaches it by no path, and whose raises no other
  member passes on, has no store that can save for it: that is D19.
- **Test.** `TestTimestampsStayNearRealTimeThoughAServersRaisesAreLost`.
