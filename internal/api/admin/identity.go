package admin

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/net/convert"
)

// Every call names its cluster in its metadata, and a member of any other refuses it. So an address that has passed to
// another cluster does no harm, though every address is called.
const (
	// ClusterKey holds a cluster's ID: in a call, the one that is meant, and in its trailer, the member's.
	ClusterKey = "tso-cluster"
	// StoreKey holds addresses: in a call, those that the caller was given, and in its trailer, the ones among them that the
	// member's cluster has had. A call with no ID is for a cluster that has had them all.
	StoreKey = "tso-store"
)

// target is the cluster that a client's calls are for.
type target struct {
	configured ids.ClusterID
	cleared    sync.Map    // The keys of members that have passed Client.vet.
	seconded   atomic.Bool // A second member, current or not, has been asked about one that answered, and does not list it.

	mu           sync.Mutex
	chooser      *identity.Chooser
	heardCluster bool
}

// Remembering returns a client whose calls share what they learn about which cluster its addresses stand for.
func (c Client) Remembering() Client {
	if c.target == nil {
		c.target = &target{configured: c.Cluster, chooser: identity.NewChooser(convert.Strings[ids.Address](c.Members))}
	}
	return c
}

// Only returns a client that calls no cluster but one, whatever comes to its addresses.
func (c Client) Only(cluster ids.ClusterID) Client {
	if c.target != nil && c.target.configured == cluster {
		return c
	}
	c.Cluster, c.target = cluster, nil
	return c.Remembering()
}

// chosen returns the cluster that was chosen for want of one that has had all the addresses, or zero.
func (t *target) chosen() ids.ClusterID {
	t.mu.Lock()
	defer t.mu.Unlock()
	cluster, certain := t.chooser.Choice()
	if certain || t.configured != 0 {
		return 0
	}
	return cluster
}

// choosing reports whether some cluster has answered, and the other addresses still have time to.
func (t *target) choosing() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	cluster, _ := t.chooser.Choice()
	return t.configured == 0 && t.heardCluster && cluster == 0 && !t.chooser.Undecided()
}

// name returns a context whose calls name the cluster.
func (t *target) name(ctx context.Context) context.Context {
	md := metadata.MD{StoreKey: convert.Strings[string](t.chooser.Addresses())}
	if cluster := max(t.configured, t.chosen()); cluster != 0 {
		md.Set(ClusterKey, cluster.Hex())
	}
	return metadata.NewOutgoingContext(ctx, md)
}

// hear takes in the trailer of a call to a member, which is empty if the member did not answer.
func (t *target) hear(member string, trailer metadata.MD) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.chooser.NoteAsked(clock.Now())
	member, _, _ = strings.Cut(member, atIP)
	for _, value := range trailer[ClusterKey] {
		cluster, _ := ids.ParseCluster(value) // A member that is of no cluster yet counts for nothing.
		t.heardCluster = t.heardCluster || cluster != 0
		for _, address := range t.chooser.Addresses() {
			t.chooser.Hear(ids.Address(member), cluster, address, slices.Contains(trailer[StoreKey], string(address)))
		}
	}
}

// namingConn is a connection to one member, whose calls name their cluster.
type namingConn struct {
	*grpc.ClientConn
	member string
	target *target
	from   *peer.Peer // Who was at the other end in the last call.
}

func (c namingConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	var trailer metadata.MD
	err := c.ClientConn.Invoke(c.target.name(ctx), method, request, response, append(options, grpc.Trailer(&trailer), grpc.Peer(c.from))...)
	c.target.hear(c.member, trailer)
	return err
}

func (c namingConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.ClientConn.NewStream(c.target.name(ctx), desc, method, append(options, grpc.Peer(c.from))...)
}
