# Commands say whether their tenants existed

Date: 2027-01-08

- **Problem.** `tso tenant delete` printed a bound for any ID. With `TSO_STORE` left on the destination of a migration,
  every step of the guide passed, both clusters served the tenant, and it went back 53 s. `tso tenant create` said
  "created" of a tenant that existed, so two databases could take one ID.
- **Choice.** The catalog remembers the last 200,000 deleted tenants, and vouches for no other. An outcome lists the
  tenants that the command left unchanged, and `--must-be-new` and `--must-exist` refuse a command that has any.
- **Deciding figure.** A record takes 19 bytes at most, so the list adds up to 3.8 MB to a snapshot. The largest log
  that a member must carry is 174.6 MB with it, of 201.3 MB allowed.

---

**Telling a repeated delete from one in the wrong cluster** (reasoned).

1. Give a bound only to the command that removed the tenant. It needs no state, but an interrupted command would lose
   its bound, and the guide says to repeat it.
2. Look in the record of accepted commands. That holds 4,096 of any kind, which is 41 s at 100 commands a second.
3. Keep every deleted ID. The catalog once kept a record for each, and grew until its snapshot could not be loaded.
4. Keep the latest 200,000, which is two of the largest commands, or 33 minutes at 100 deletes a second.

We chose 4. To forget a tenant only withholds its bound. No flag overrides that, because creating the tenant and deleting
it again gives a safe one. A backup leaves the list out: the restored cluster cannot know who served a tenant since.

A tenant that once lived in the wrong cluster has a record there, and no catalog can tell that slip from a repeat. So
the command prints when the tenant left, and the guide uses `--must-exist`, which refuses both.

**Retries.** The answer must be the same for every attempt at one command, or a leader's death would make
`--must-be-new` refuse its own tenant. So it is kept in the command's record. A create above a distant target makes its
tenant between two attempts, and had no record until the second. It now gets one at the first.

**Older leaders.** A new field of a request would be skipped by a leader of the last release, which would then succeed
where it should refuse. So the two demands are operations of their own in the protocol, and such a leader refuses them.
Below cluster version 3 no list is kept, and a delete gives a bound for any ID, as it did.

**IDs in JSON.** Strings for all IDs would break every script, and numbers for all are rounded from 2^53 on. So an ID
changes its form there. A ticket's revoked keys are read by released clients as numbers, and come in both forms.
