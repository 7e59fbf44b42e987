# A budget for dismissals of running servers

Date: 2027-01-10

- **Problem.** [A pause of the store](../bugs/pause-of-the-store-dismissed-healthy-servers.md) set off dismissals for sickness, which nothing
  limited. A review also proposed to dismiss only for silence, and to let every other symptom lower a share, so that most excuses could go.
- **Choice.** Sick servers are still dismissed, but only three machines in 10 s, or a sixth of a larger fleet. Every dismissal of a server that
  was running counts against that. Beyond it they hand their groups over. A member counts silence only as far as it has read its sockets.
- **Deciding figure.** With shares alone, a server that was starved evenly cost its callers 0.6 to 1.4 s, against 0.1.

## Pauses of real processes

100 servers and 600 calls a second shared three cores. Six members shared one, which they kept 92 to 97% busy. All members were paused at once,
and dismissals were counted for the next 7 or 8 s.

| dismissals after each pause | of 2 s | of 0.5 s | of 0.15 s |
|---|---|---|---|
| 7f0a0d2c | 4, 5, 2 | 28, 0 | 10 |
| today's, without these changes | 6, 4 | 0, 0 | 12, 0 |
| with them | 0, 0, 0, 0 | 0, 0, 0 | 0, 0 |

Calls still waited for seconds after the longer pauses, with or without the changes, since those members have next to no room to catch up.
With 70 servers, and members 84% busy, the old build dismissed nobody, and nor did the simulator until servers were made to stall.

**A wrong guess:** that members counted renewals which they had yet to read as silence. Of 59 dismissals in the last three runs without the changes,
50 were for stalls, and 7 for silence. The rule for unread silence went in all the same, since the readers of a starved member do fall behind
one by one. **Its own gain was not measured on real processes.** It costs a failover the time by which a majority of members are behind, up to
0.9 s, and that much while their sockets overflow. A server that has hung up is not waited for.

## Shares alone

`experiments/sick-by-share.patch` dismisses nobody for sickness, and takes away a sick server's whole share. These are the longest waits in ms of
`sim/sickness`, as the median and the worst of eight seeds.

| one server of six | before | with the budget | shares alone |
|---|---|---|---|
| busy, and stopped for 70 ms in 100 | 45, 67 | 49, 64 | 49, 64 |
| busy, and loses half its time in bursts | 58, 303 | 58, 370 | 58, 465 |
| busy, and starved evenly to a third | 105, 204 | 97, 146 | **815, 1,376** |
| quiet, and stopped for 70 ms in 100 | 33, 36 | 33, 62 | 33, 62 |

Other changes lie between the first two columns, so only the last two compare exactly. Long stalls count as silence, so those servers are
dismissed in every column. A weak server's queue grows while it is handed over, and its clients must stand in that queue for their redirects.
On real processes, a server that was stopped for 70 ms in 100 at 450,000 requests a second cost 54, 48 and 48 ms, against 57, 55 and 47.

So dismissals for sickness stay, and with them the excuses that keep a healthy server from one. **The detector has not become smaller.** The budget
bounds the harm of a wrong verdict, but each excuse still prevents a needless failover that some run has shown.

## What failed

- **Counting a sick server's dismissal against the allowance for silence** was not built. On noisy machines there is one every few seconds, so
  members would always be patient, and a paused server would cost 0.9 s.
- **Counting dismissals, and not machines.** If all three servers of a group are sick, it goes back to one of them, which could then not be
  dismissed again. The balancer takes a server's last group only slowly.
- **Keeping quiet sick servers too while the allowance is spent.** Three dismissals within a second spend it, so the same group stayed.
- **Giving a busy server with slow round trips the 3 s too.** On noisy machines the fleet is always strained, and that symptom is then the only one
  for which a starved server is dismissed. It was taken back by reasoning, before any run on such machines.
- **Cutting a kept quiet server's share by its rate,** as a busy one's is. Such rates are noise, and it kept 10 of its 16 groups. Its whole share goes.

## Still open

- A stalling server beyond the budget [may keep groups for 3 s](../bugs/many-sick-servers-were-all-kept.md).
- A server that loses most of its grants is judged apart from the budget, since it may be unable to hand anything over. So
  [KN28](../bugs/full-port-looks-quiet.md) is as it was.
