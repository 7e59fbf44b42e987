package replica

import (
	"errors"

	"github.com/ledgerline/tso/internal/base/version"
)

// firstVersion returns the version at which a cluster forms: the newest that all its members can run.
func (r *Replica) firstVersion() version.Cluster {
	first := version.Newest
	for _, p := range r.peers.Members {
		first = min(first, p.Heartbeat.Build.Newest)
	}
	return max(first, version.First)
}

// stopIfTooNew stops this member if err says that the cluster's version is too new for its build.
func (r *Replica) stopIfTooNew(err error) {
	if tooNew, ok := errors.AsType[*version.TooNewError](err); ok {
		r.failure = tooNew
	}
}
