package storage

// Room is how a disk's file is used. The disk measures it, and alone decides by it when the log must be compacted to stay in the
// file. The core's own reasons to compact, in Log, rest on estimates, so no save may depend on them.
type Room struct {
	CompactBytes int // As in Log.

	Snapshot int64 // The size of the snapshot that the file begins with.
	Used     int64 // The length of the file's records, and so the offset of the next.
	Held     int64 // The length of the file, with the zeros after its records.
	Tried    int64 // What Used was when a compaction last began or ended.
}

// Wanted returns the length of a file that holds the snapshot, and all that may follow until the next has been written.
func (r Room) Wanted() int64 { return r.Snapshot + r.Growth()*3/2 }

// Low reports whether a compaction should begin: the log has taken two thirds of its room, or the compaction that it needed has
// failed. Either way the log must have grown a little since the last try, lest the disk do nothing but compact.
func (r Room) Low(failed bool) bool {
	taken := r.Used-r.Snapshot > (min(r.Held, r.Wanted())-r.Snapshot)*2/3
	return (taken || failed) && r.Used-r.Tried > r.Growth()/8
}

// Growth returns by how many bytes the log grows after its snapshot, before it is due to be compacted.
func (r Room) Growth() int64 {
	return int64((&Log{CompactBytes: r.CompactBytes, snapshotBytes: int(r.Snapshot)}).growthLimit())
}

// RoomNeeded returns the least room in which a member can go on saving, with a catalog of some size: a snapshot and a batch.
func RoomNeeded(catalogBytes int) int { return catalogBytes + maxBatchBytes }

// RoomAhead returns the room that a member takes for a catalog of some size, so that the next commands fit too. It rises in steps.
func RoomAhead(catalogBytes int) int {
	return (RoomNeeded(catalogBytes)/maxBatchBytes + 2) * maxBatchBytes
}
