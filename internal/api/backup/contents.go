package backup

import (
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// Contents sums up a backup for an operator.
type Contents struct {
	Cluster         ids.ClusterID
	Revision        ids.Revision
	Taken           string // As in RFC 3339.
	Groups, Tenants int
}

// ContentsOf sums up b.
func ContentsOf(b *catalog.Backup) Contents {
	return Contents{b.Cluster, b.Revision, b.Time.Time().UTC().Format(time.RFC3339), len(b.Groups), b.Tenants()}
}

func (c Contents) String() string {
	return fmt.Sprintf("%s in %s, as of %s (cluster %s, revision %d)",
		report.Count(c.Tenants, "tenant"), report.Count(c.Groups, "group"), c.Taken, c.Cluster.Hex(), c.Revision)
}
