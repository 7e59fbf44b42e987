# Judging sick machines, and naming them in the status

No scenario starved a busy server, and `tso status` said "All is well" beside a throttled one. The scenarios in
`internal/lab/sim/sickness` were written apart from [the controller](sick-servers.md), and judge only answers, waits and
who leads groups. By them, the controller takes a throttled busy server's longest wait from 2.6 s to 76 ms. Nine
scenarios still miss their bars, and are P286.

## The model

A server reads 1,500 packets a second. Its 50 clients ask for 55% of that, or 5% at light load, whether or not they are
answered. Events take no time in the simulator, so a starved server is both paused in slices and given less capacity.
Without the controller, the waits are like those of real processes under a CPU quota: up to 4.8 s, against 3.8 s.

The bars are 300 ms for any call, and from 2 s on a p99 of 20 ms in every second, where a healthy fleet has 6 ms. An
overload may cost 600 ms. With all machines starved the bar is 1 s, which is a guess at what the stalls demand.

## Figures

The worst of seeds 1 to 4, in ms, just before and just after the controller. **Four seeds are few:** a scenario that
passed may fail under others. The p99 is that of the worst second after the first two.

| scenario | longest: before | after | p99: before | after | seeds that fail after |
|---|---|---|---|---|---|
| busy, stopped for 70 ms in 100 | 2,592 | 76 | 1,143 | 9 | 0 |
| quiet, the same | 147 | 35 | 76 | 6 | 0 |
| quiet, loses half in bursts | 104 | 44 | 95 | 5 | 0 |
| busy, loses half in bursts | 1,964 | 354 | 1,040 | 9 | 3 |
| busy, loses 90% in bursts | 2,850 | 332 | 1,809 | 9 | 1 |
| busy, loses 67% evenly | 3,182 | 770 | 1,518 | 13 | 4 |
| busy, behind a narrow link | 1,361 | 1,450 | 543 | 608 | 4 |
| two of six sick | 4,809 | 829 | 3,006 | 13 | 4 |
| three of eighteen sick | 3,282 | 396 | 1,803 | 9 | 1 |
| a zone lost beside a sick server | 3,579 | 1,178 | 2,037 | 123 | 4 |
| a sick follower, leader or gatherer | 14 | 14 | 8 | 8 | 0 |
| a server dies under a sick leader | 88 | 88 | 8 | 8 | 0 |
| all machines lose half in bursts | 720 | 1,106 | | | 1 |
| 130% for 5 s | 648 | 648 | | | 1 |

The overload and the calm minute dismissed nobody, before or after. A server that had recovered was often still unused
after a minute, and is now used again. One sick member never cost anything. Two of four do fail the same judge, with
363 ms and a p99 of 73, so it can see members.

## Causes of the misses, from one trace each

- **A narrow link.** The server is dismissed at once, but keeps a full share. While idle it looks well, and the status
  calls it alive. After 4 s it gets 11 groups, and calls wait 1.3 s. The controller gains nothing here.
- **Even starvation.** The server is dismissed only after 0.3 to 0.4 s, and the longest waits are of calls made just
  before that. Waits then stay over 200 ms for 0.7 s more.
- **Two sick servers.** Both are dismissed within 0.4 s, but waits stay over 200 ms for a further 0.8 s. The survivors
  get 21 to 27 groups, and are presumably slow to work off the clients' repeats.
- **A lost zone.** The survivors get 25 to 32 groups. The traced run reached only 376 ms, so the worst is not explained.
- **All machines starved** is worse with the controller, and was not traced.

## The status

A server's `state` keeps its four values, since programs and the alert `TsoServerDown` rely on them. `trouble` and
`evidence` are new fields. A server whose share is only lowered is *relieved* and not *sick*: it may be healthy, and it
stays so for about a minute after its last trouble.

A weak server looks well once its load has gone. So the alert counts troubled time in a window, and does not ask for an
unbroken spell. The metric has no label for the server, because metrics must not grow with the fleet.

Members now report how late their timers are, and the status names one at twice a server's limit.
[Acting sooner](acting-sooner.md) has the later figures.
