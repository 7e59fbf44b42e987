package rig

import (
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
)

func (r *Rig) OwnCluster() ids.ClusterID {
	_, id := r.ClusterID()
	return ids.ClusterID(id)
}

func (r *Rig) ClusterID() (hex string, id uint64) {
	_, hex, _ = strings.Cut(r.Operate("status --json"), `"cluster":"`)
	id, err := strconv.ParseUint(hex[:16], 16, 64)
	r.Must(err)
	return hex[:16], id
}
