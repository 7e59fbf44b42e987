package admin

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// survivorTimeout is how long an old member has to answer. Under TLS that takes five round trips, of up to 2 s.
const survivorTimeout = 12 * time.Second

// othersTimeout is how long the rest have once one is found. They only complete the message, and the restore's wait runs on.
const othersTimeout = 250 * time.Millisecond

const unknownOrigin = " (of unknown origin; if it has never had these tenants, give --overrule)"

// Lookout is the client of one restore, which keeps looking for the clusters that it replaces.
type Lookout struct {
	Client
	// Overrule passes over a cluster that may have had the same tenants, if nothing shows that it has.
	Overrule bool

	mu      sync.Mutex
	backups map[ids.ClusterID]*catalog.Backup // Outlines, so that each cluster that is found gives only one backup.
}

// Survivors returns those of the addresses that a restore of b replaces at which a cluster with the same tenants still answers.
// An empty result does not prove that the old cluster has stopped, because a member may merely be unreachable.
func (c *Lookout) Survivors(ctx context.Context, b *catalog.Backup) []string {
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	// Replaced has only as many as the new members can keep calling.
	addresses := report.List(append(b.Replaced(0), b.Predecessors...), func(p catalog.Predecessor) string { return string(p.Member) })
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	var asking sync.WaitGroup
	found := make([]catalog.Containment, len(addresses))
	survives := func(i int) bool { return found[i] == catalog.Contained || found[i] == catalog.Undecided && !c.Overrule }
	for i, address := range addresses {
		asking.Go(func() {
			found[i] = c.findTenants(ctx, address, b)
			if survives(i) {
				time.AfterFunc(othersTimeout, cancel)
			}
		})
	}
	asking.Wait()
	var survivors []string
	for i, address := range addresses {
		if survives(i) {
			survivors = append(survivors, address)
		}
	}
	if len(survivors) > 0 && !slices.Contains(found, catalog.Contained) {
		survivors[len(survivors)-1] += unknownOrigin
	}
	return survivors
}

// findTenants says whether the cluster at an address has had a backup's tenants, unless it is the client's own. To miss a member is
// worse than to believe a thief, so the calls are the shortest there are, and their answers are not vetted.
func (c *Lookout) findTenants(ctx context.Context, address string, b *catalog.Backup) catalog.Containment {
	conn, err := stream.Connect(address, c.Credentials.IgnoringRevocations(), trust.Store)
	if err != nil {
		return catalog.Lacking
	}
	defer conn.Close()
	member, ancestry := tsov1.NewAdminClient(conn), b.Ancestry()
	found := clusterOf(ctx, member, b.Cluster)
	switch {
	case ancestry.HasAny(found):
		return catalog.Contained
	case found == 0 || slices.Contains(c.Members, address):
		return catalog.Lacking
	}
	naming := metadata.AppendToOutgoingContext(ctx, ClusterKey, found.Hex())
	status := summaryOf(naming, member)
	if len(status.Store.Ancestry) == 0 && (len(status.Groups) == 0 || status.Store.ClusterVersion >= version.Founders) {
		return catalog.Lacking
	}
	if own, err := c.Summary(ctx, ""); err != nil || own.Store.Cluster == found.Hex() {
		return catalog.Lacking
	}
	switch {
	case slices.ContainsFunc(ancestry, func(id ids.ClusterID) bool { return slices.Contains(status.Store.Ancestry, id.Hex()) }):
		return catalog.Contained
	case status.Store.FounderUnknown:
		return catalog.Undecided
	case len(status.Store.Ancestry) > 0:
		return catalog.Lacking
	}
	for ; ctx.Err() == nil; dial.Sleep(ctx, retryPause) { // A store gives no backup during an election.
		if theirs := c.backupOf(naming, member, found); theirs != nil { // The status of an older release has no ancestry.
			return theirs.HasTenantsOf(b)
		}
	}
	return catalog.Undecided
}

// clusterOf asks a member whether it is of some cluster, and returns the one that it is of, or zero.
func clusterOf(ctx context.Context, member tsov1.AdminClient, sought ids.ClusterID) ids.ClusterID {
	ctx = metadata.AppendToOutgoingContext(ctx, ClusterKey, sought.Hex())
	for began := time.Now(); time.Since(began) < unreachableAfter && ctx.Err() == nil; dial.Sleep(ctx, retryPause) {
		var trailer metadata.MD
		_, _ = member.Position(ctx, &tsov1.PositionRequest{}, grpc.Trailer(&trailer)) // A refusal has the trailer too.
		if len(trailer[ClusterKey]) > 0 {
			return clusterIn(trailer)
		}
	}
	return 0
}

// summaryOf returns the status of a member's cluster, which is empty if the member does not give it.
func summaryOf(ctx context.Context, member tsov1.AdminClient) (status report.Status) {
	summary := &tsov1.StatusRequest{Part: &tsov1.StatusRequest_Summary{Summary: &tsov1.Summary{}}}
	response, err := member.Status(ctx, summary, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	if err != nil || json.Unmarshal([]byte(response.Json), &status) != nil {
		return report.Status{}
	}
	return status
}

// backupOf returns the outline of a backup of a member's cluster, or nil if the member gives none.
func (c *Lookout) backupOf(ctx context.Context, member tsov1.AdminClient, its ids.ClusterID) *catalog.Backup {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backups == nil {
		c.backups = map[ids.ClusterID]*catalog.Backup{}
	}
	if c.backups[its] == nil {
		response, _ := callBackup(ctx, services{AdminClient: member}) // The caller tries again.
		if b, err := backup.Decode(response.GetFile()); err == nil {
			c.backups[its] = b.Outline()
		}
	}
	return c.backups[its]
}
