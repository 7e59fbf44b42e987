package catalog

import "github.com/ledgerline/tso/internal/base/ids"

// BackupID says of which cluster a backup is, and of which point in its log.
type BackupID struct {
	_       struct{} `cbor:",toarray"`
	Cluster ids.ClusterID
	At      ids.Position
}

func (b *Backup) id() BackupID {
	return BackupID{Cluster: b.Cluster, At: ids.Position{Term: b.Term, Revision: b.Revision}}
}

// covers reports whether a backup is at least as late as another. The term and the revision must both say so: a deposed
// leader's disk can have a long log of an early term, and a store that has lost entries a short log of a late one.
func (id BackupID) covers(other BackupID) bool {
	return id.Cluster == other.Cluster && id.At.Term >= other.At.Term && id.At.Revision >= other.At.Revision
}

// Supersedes reports whether b can take the place of another backup: b is a later one of the same cluster, or is of a
// cluster that was restored from the other, or from a later one.
func (b *Backup) Supersedes(other *Backup) bool {
	return b.id().covers(other.id()) || b.RestoredFrom.covers(other.id())
}
