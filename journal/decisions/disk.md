# The disk: one append-only file, not bbolt

Date: 2027-01-04

- **Problem.** A store member must sync its Raft log before it acknowledges anything, and must notice when its disk is
  damaged: a ceiling that comes back lower, unnoticed, is a repeated timestamp. We wanted a maintained library.
- **Choice.** One append-only file of checksummed records, and not the bbolt library.
- **Deciding figure.** With one bit of the file flipped, bbolt silently returned wrong bytes in 83 trials of 300. The
  one file never did.

---

**Options.** bbolt v1.5.0 was measured against a single file of checksummed records. The other logs were ruled out
by their descriptions, not by trial: etcd's `wal` brings 24 modules, `hashicorp/raft-wal` calls itself
experimental, and `tidwall/wal` has no checksums.

Both were given 500 synced appends of a 1 KiB entry and a hard state, alternately, in three rounds (ext4 on a virtual
disk, on a shared machine). Then one random bit of the file was flipped, 300 times, and every entry was read back.

| | one file | bbolt |
|---|---|---|
| synced append, median | 180–197 µs | 411–478 µs |
| synced append, p99 | 391–486 µs | 697–925 µs |
| file size | 520 KiB | 2 MiB |
| flip: reported as an error | 299 | 0 |
| flip: wrong bytes returned, silently | 0 | 83 |
| flip: an entry missing | 1 (the last, taken for a tear) | 1 |
| flip: panic | 0 | 2 |
| flip: no effect | 0 | 214 |

**Choice.** One file. Speed did not decide it: either is fast enough. bbolt checksums only its meta pages, so we would
still have to checksum every value, detect missing keys and survive its panics. A snapshot starts a new file, so
there is no compaction to write. And the format is two pure functions, so the simulator can tear real bytes.

**Details, reasoned rather than measured.**

- A batch is one record. A power cut may keep the second of two unsynced records and lose the first, which would
  look like damage and cost the whole disk.
- A bad record is a tear only if no record header follows it, and it is not the first, which arrives by rename.
- The header has its own checksum, so that a flipped version is damage and a newer version is refused.
- After a failed write or sync the tail is cut off and written again. A repeated sync can succeed on dropped data.

**What it cannot do.** Damage to the last record alone looks like a tear, and loses a write that was synced. That is
an old disk, which a member must survive anyway: no format can show that a file was restored from a backup.
