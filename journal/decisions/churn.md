# Creations and deletions share entries, and scan nothing

Date: 2027-01-08

- **Problem.** A creation sorted every group in every member, so 20,000 groups allowed 46 a second. Any waiting command
  stopped the balancer. And a deleted tenant kept its place under the limit on advances for ever.
- **Choice.** Index what a command looks up, let up to 64 small creations and deletions share an entry, and keep them
  from counting as an operator's change to a group. Drop a deleted tenant's offset once it is needless, and its room is
  wanted.
- **Deciding figure.** 990 creations a second beside as many deletions, of 1,000 offered, at 10 million tenants. A
  server that returned meanwhile was given 160 groups in 20 s.
- **Superseded in part.** Offsets [no longer expire](expiry.md), since that could send a tenant back.

---

The figures are from `tso-lab bench tenants --secure --servers 3 --groups 20000 --tenants 10000000`, with the whole
cluster and the load on four busy cores.

| | creations a second | p99 to the first timestamp, ms |
|---|---|---|
| with the indexes alone | 588 | 9,800 |
| with shared entries too | 990 | 192 |
| the same, with the members' data in memory | 977 | 116 |
| the same, with 40,000 tenants in 2,000 groups, on the disk | 991 | 129 |

The aim of 100 ms was missed there. The cores were nearly full, and the profile is flat: the catalog is a ninth of the
leader's CPU.

**The indexes.** A heap of the groups by size gives the same choice as the sort, so it needs no gate. The accepted
commands have a map by ID, and a Bloom filter each, so `checkBasis` passes an unrelated one in about a nanosecond. It
still walks them: a map by tenant would make a command of 100,000 tenants pay for each twice. A server keeps the set of
its sealed groups. A creation and a deletion together now take the catalog 54 µs. A round of the balancer over 20,000
groups takes 6 to 10 ms, from 20 to 25.

**Deletions have an index too.** A tenant that never existed cost a scan of 200,000 records, 0.6 ms, and now costs
0.08 µs (`BenchmarkDeletions`). Recording 100,000 deletions took 2.7 ms with no index, and takes 4.5 ms with chains of
records by hash. The first try, [a map by tenant](../../experiments/deletions/map.patch), took 31 ms, and chains whose
heads were in a map took 13 to 19.

**The balancer** was stopped in two ways. It waited for any submission, and it spared a group for 20 s after each
creation, which at this rate is most groups. A group now records that time apart, where only merging reads it.

**Offsets expire lazily.** The rule was in `spec/offsets.pml`, where each of its three parts was shown to be needed. A
restart must begin the wait again, since lost entries may have created the tenant anew. Dropping every offset as it
falls due would be simpler to explain. But "no entry lowers an offset" is what lets any two backups be restored in turn,
so it is given up only by a cluster that would otherwise refuse the command.
