# A drill served any caller

Date: 2027-01-09. Found by an independent review of the known issues of 0.2.0 (J12).

- **How it showed.** `tso get`, pointed at a drill by mistake, returned a timestamp in no order with the live cluster's.
- **Cause.** No process of a drill acted on its being one.
- **Fix.** Members and servers refuse a request that carries no cluster's ID, with a reason of its own. That covers
  the questions by which a client works the ID out, so clients of 0.2.0 stay out too, and so does TiKV's. Requests
  between processes are exempt. Members know a drill by the backup's ID in the catalog, and servers by a field of the
  view, from cluster version 4. The log is unchanged.
- **Callers that came before the restore.** A client may have worked out the ID of the empty cluster. So a drill's
  members mark all their answers, and a client without a given ID takes such an answer for a refusal; one of 0.2.0 does
  not. A server that knows of no groups forwards no request that lacks an ID, since its view may be about to change.
- **Drills by the command of 0.2.0** still served anybody, as an independent test found (XK1). That command zeroes the
  backup's revision too, which the rule took for no restore at all. The rule now goes by the backup's cluster and term:
  `TestDrillByAReleasedCommandServesOnlyCallersThatNameIt`.
- **Cost.** A rehearsal needs the ID, and so does an upgraded drill of 0.2.0.
- **Tests.** `TestADrillGivesNothingToACallerThatDoesNotNameIt`, and the outside check's `restore-drill`.
