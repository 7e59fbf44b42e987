# The store carries a command to its end

Date: 2027-01-09

A command of several steps was finished by its caller's retry, which was planned afresh. With no fault, 139 of 500
deletes that met a `create --above` [were undone](../bugs/retry-planned-afresh.md). From cluster version 4 the entry
that accepts a command queues all its steps, and a retry only learns the outcome.

## Options

| option | why, or why not |
|---|---|
| Let a retry skip what later commands have named. | It needs no gate, so it is what a leader does below version 4. But each kind of command needs its own rule, and an abandoned command stays half done. |
| Make the tenant at once, and suspend it until its offset is saved. | Not built: a tenant that exists must be served within 10 s. |
| Queue the waiting tenants as transfers. | Chosen. The queue already keeps other commands off, counts toward the limits, survives restarts and reports one outcome. |

## What else that took

- **A refusal is an outcome too.** The client asks several members, so a second attempt can succeed while the refusal of
  the first is on its way. Refusals therefore go through the log, at the cost of an entry each.
- **A forgotten command looks like a new one.** Each attempt now says where the first began. A record gives up its list
  of tenants before it is dropped, so large commands no longer push others out.
- **A pending change of members is not carried.** A newcomer may never start, so only a replacement that is half done
  is finished without its operator.

A move, merge, handover or delete of several groups is still whole only for each source group. One seal over all of them
would make every tenant wait for the slowest primary.

## The check

`internal/lab/sequential` is a model that carries out one command at a time, and shares no logic with the catalog.
Porcupine searches for an order that explains what several operators were told, and what they read. The simulator and
real processes both feed it. A smaller model in the simulator does the same for changes of members.

The second found two faults in this design, in 6 of 1,500 histories. The record of a refused removal named no address,
and so called off any other removal. And two replacements of a member that had been removed each added a newcomer, since
the log sees only their removals. The leader now keeps such a one waiting until its newcomer counts.
