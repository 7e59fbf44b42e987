package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/net/resolve"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// finding is what one look at an address has shown. Only an answer decides a look, so every error leaves it undecided.
type finding int

const (
	undecided     finding = iota
	vacant                // The machine refuses the connection, or the name does not exist.
	silent                // Nothing answers, as when the machine is off. One that is cut off looks the same.
	harmless              // What answers has never had the tenants, or is the new cluster.
	unknownOrigin         // A restored cluster answers, which may have forgotten its ancestors.
	survivor              // A cluster with the same tenants answers.
)

// look is the result of one look.
type look struct {
	finding finding
	cluster ids.ClusterID // That which answered, if any did.
	why     string        // It is undecided.
}

// Lookout is the client of one restore, which keeps looking for the clusters that it replaces.
type Lookout struct {
	Client
	// Overrule passes over a cluster that may have had the same tenants, if nothing shows that it has.
	Overrule bool
	// Gone are the addresses at which the operator vouches for what a look cannot tell.
	Gone []ids.Address

	own     sync.Map // The IDs that the new cluster has given as its own.
	mu      sync.Mutex
	backups map[ids.ClusterID]*catalog.Backup // Outlines, so that each cluster that is found gives only one backup.
}

// knock connects to an address, or else returns what the failure shows.
func knock(ctx context.Context, address string) (net.Conn, look) {
	targets, err := resolve.New(ctx, net.IPv6unspecified, func(string, error) {}).Locate(ctx, address)
	if name, ok := errors.AsType[*net.DNSError](err); ok && name.IsNotFound {
		return nil, look{finding: vacant}
	} else if err != nil {
		return nil, look{why: fmt.Sprintf("its name cannot be looked up: %v", err)}
	}
	var failures error
	dialer := dial.Dialer{Failed: func(_ string, why error) { failures = errors.Join(failures, why) }}
	conn, _, err := dialer.Dial(ctx, slices.Concat(targets, targets)...) // The second attempts hedge against a lost SYN.
	failedWith := func(causes ...error) bool {
		return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(failures, cause) })
	}
	switch {
	case err == nil:
		return conn, look{}
	case ctx.Err() != nil:
	case failedWith(context.DeadlineExceeded, os.ErrDeadlineExceeded, syscall.ETIMEDOUT, syscall.EHOSTUNREACH, syscall.EHOSTDOWN):
		return nil, look{finding: silent}
	case failedWith(syscall.ECONNREFUSED):
		return nil, look{finding: vacant}
	case failedWith(syscall.ENETUNREACH): // It comes last, since a name may also have an address of an IP version that is not in use.
		return nil, look{finding: silent}
	}
	return nil, look{why: fmt.Sprintf("this machine could not try to connect: %v", err)}
}

// ask finds out whether the process at the end of a connection is of a cluster that has had a backup's tenants. It calls named
// once it knows of a cluster other than the new one. To miss a member is worse than to believe a thief, so the calls are the
// shortest there are, and their answers are not vetted.
func (c *Lookout) ask(ctx context.Context, tcp net.Conn, address string, b *catalog.Backup, named func(ids.ClusterID)) look {
	defer tcp.Close()
	conn, err := stream.ConnectOver(tcp, address, c.Credentials.IgnoringRevocations(), trust.Store)
	if err != nil {
		return look{why: err.Error()}
	}
	defer conn.Close()
	member := tsov1.NewAdminClient(conn)
	found, err := clusterOf(ctx, member, b.Cluster)
	_, isOwn := c.own.Load(found)
	switch {
	case err != nil:
		return look{why: "it takes connections, but does not say which cluster it is of: " + reasonOf(err)}
	case b.Ancestry().HasAny(found):
		return look{finding: survivor, cluster: found}
	case found == 0 || isOwn || slices.Contains(c.Members, address) && c.isOwn(ctx, found):
		return look{finding: harmless, cluster: found}
	}
	named(found)
	shown, err := c.examine(ctx, member, found, b)
	switch {
	case shown == harmless || c.isOwn(ctx, found):
		return look{finding: harmless, cluster: found}
	case err != nil:
		return look{cluster: found, why: fmt.Sprintf("cluster %s answers, but %v", found.Hex(), err)}
	}
	return look{finding: shown, cluster: found}
}

// isOwn reports whether the new cluster says that it has an ID.
func (c *Lookout) isOwn(ctx context.Context, id ids.ClusterID) bool {
	own, err := c.Summary(ctx, "")
	if err != nil || own.Store.Cluster != id.Hex() {
		return false
	}
	c.own.Store(id, nil)
	return true
}

// examine says whether a member's cluster has had a backup's tenants, or why it cannot tell.
func (c *Lookout) examine(ctx context.Context, member tsov1.AdminClient, its ids.ClusterID, b *catalog.Backup) (finding, error) {
	naming := metadata.AppendToOutgoingContext(ctx, ClusterKey, its.Hex())
	seen, err := summaryOf(naming, member, its, false)
	if err == nil && len(seen.Groups) == 0 && len(seen.Store.Ancestry) == 0 { // This member may only lag behind a restore.
		seen, err = c.leadersSummary(naming, member, its, seen.Store)
	}
	switch {
	case err != nil:
		return undecided, err
	case slices.ContainsFunc(b.Ancestry(), func(id ids.ClusterID) bool { return slices.Contains(seen.Store.Ancestry, id.Hex()) }):
		return survivor, nil
	case seen.Store.FounderUnknown:
		return unknownOrigin, nil
	case len(seen.Store.Ancestry) > 0 || len(seen.Groups) == 0 || seen.Store.ClusterVersion >= version.Fourth:
		return harmless, nil
	}
	theirs, err := c.backupOf(naming, member, its) // The status of an older release has no ancestry.
	if err != nil {
		return undecided, fmt.Errorf("gives no backup, which alone would show its ancestors: %s", reasonOf(err))
	}
	findings := map[trail.Containment]finding{trail.Contained: survivor, trail.Undecided: unknownOrigin, trail.Lacking: harmless}
	return findings[theirs.HasTenantsOf(b)], nil
}

// clusterOf asks a process whether it is a member of some cluster, and returns the one that it is a member of, or zero.
func clusterOf(ctx context.Context, member tsov1.AdminClient, sought ids.ClusterID) (ids.ClusterID, error) {
	var trailer metadata.MD
	_, err := member.Position(metadata.AppendToOutgoingContext(ctx, ClusterKey, sought.Hex()), &tsov1.PositionRequest{}, grpc.Trailer(&trailer))
	switch said := trailer[ClusterKey]; { // A refusal has the trailer too.
	case len(said) > 0 && said[0] == ids.ClusterID(0).Hex():
		return 0, nil
	case len(said) > 0:
		return ids.ParseCluster(said[0])
	case err == nil:
		return 0, errors.New("its answer names none")
	case status.Code(err) == codes.Unimplemented && strings.Contains(err.Error(), "unknown service"): // A server, or an agent.
		return 0, nil
	}
	return 0, err
}

// summaryOf returns the status of a member's cluster.
func summaryOf(ctx context.Context, member tsov1.AdminClient, its ids.ClusterID, leaderOnly bool) (seen report.Status, _ error) {
	summary := &tsov1.StatusRequest{LeaderOnly: leaderOnly, Part: &tsov1.StatusRequest_Summary{Summary: &tsov1.Summary{}}}
	response, err := member.Status(ctx, summary, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	if err != nil {
		return seen, fmt.Errorf("gives no status: %s", reasonOf(err))
	}
	if json.Unmarshal([]byte(response.Json), &seen) != nil || seen.Store.Cluster != its.Hex() {
		return seen, errors.New("gives a status that makes no sense")
	}
	return seen, nil
}

// leadersSummary returns the status of a member's cluster, as its leader has confirmed it.
func (c *Lookout) leadersSummary(ctx context.Context, member tsov1.AdminClient, its ids.ClusterID, store report.Store) (report.Status, error) {
	if store.Leader == "" {
		return report.Status{}, errors.New("has no leader to confirm that it is empty")
	}
	if store.Leader != store.Reporter {
		conn, err := stream.Connect(string(store.Leader), c.Credentials.IgnoringRevocations(), trust.Store)
		if err != nil {
			return report.Status{}, err
		}
		defer conn.Close()
		member = tsov1.NewAdminClient(conn)
	}
	return summaryOf(ctx, member, its, true)
}

// backupOf returns the outline of a backup of a member's cluster.
func (c *Lookout) backupOf(ctx context.Context, member tsov1.AdminClient, its ids.ClusterID) (*catalog.Backup, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backups == nil {
		c.backups = map[ids.ClusterID]*catalog.Backup{}
	}
	if c.backups[its] == nil {
		response, err := callBackup(ctx, services{AdminClient: member})
		if err != nil {
			return nil, err
		}
		b, err := backup.Decode(response.File)
		if err != nil {
			return nil, err
		}
		c.backups[its] = b.Outline()
	}
	return c.backups[its], nil
}

func reasonOf(err error) string {
	if status.Code(err) == codes.DeadlineExceeded {
		return fmt.Sprintf("no answer for %v", lookTimeout)
	}
	return status.Convert(err).Message()
}
