package wire

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// A cell is a cluster together with those that are restored in its place. The first of them is its founder, whose ID therefore
// names the cell for good.

const (
	// A descent needs no room of its own. It takes that of an acknowledgement and of values, which no member sends in a datagram.
	descentBytes = 17
	movedToBytes = 9 // The name comes on top.
)

// Descent is a cluster's place in its cell. That of a cluster which was never restored has only a Founder: the cluster itself.
type Descent struct {
	Founder   ids.ClusterID
	Restored  stamp.Timestamp // By the cluster's own clocks.
	Ancestors uint8           // How many clusters it is known to have replaced.
}

// Succeeds reports whether the cluster has taken another's place. Two restores of one backup may not know of each other, so
// time decides. The count keeps an ancestor whose clocks were ahead from passing for the later one. spec/following.pml models this.
func (d Descent) Succeeds(other Descent) bool {
	//plant:follow-strangers drop term1
	//plant:follow-earlier-restore drop term2
	//plant:follow-ancestor drop term3
	return d.Founder == other.Founder && d.Restored > other.Restored && d.Ancestors >= other.Ancestors
}

// Neighbors is a member's word on which other cells may have the same tenant IDs as its own. Only streams carry it.
type Neighbors struct {
	Vacant bool // The store has no groups yet.
	Cells  []Neighbor
	// Former are the clusters whose tenants this one has taken over. Programs that have outlived them still go by their IDs.
	Former []ids.ClusterID `cbor:"-" since:"6"`
	// Runs, if there are any, hold all the IDs that are really in doubt.
	Runs []ids.Span `cbor:"-" since:"6"`
}

// Doubts reports whether any other cell may have a namesake of a tenant. That may have gone to a third, or to a spare by a restore.
func (n *Neighbors) Doubts(tenant ids.TenantID) bool {
	inRun := len(n.Runs) == 0 || slices.ContainsFunc(n.Runs, func(run ids.Span) bool { return run.Has(tenant) })
	return inRun && slices.ContainsFunc(n.Cells, func(cell Neighbor) bool { return cell.Doubted.Has(tenant) })
}

// Neighbor is a cell that has no tenant with the ID of one of the member's own, outside Doubted.
type Neighbor struct {
	Founder ids.ClusterID
	Cluster ids.ClusterID `cbor:"-" since:"6"` // Its present one. Release 0.4.0 leaves it out.
	Store   []ids.Address // Its members, past and present.
	Doubted ids.Span
}

// MovedTo names the cell that a tenant has left for. The tenant may have moved on, or been deleted there.
type MovedTo struct {
	Name    string        `cbor:"1,keyasint"`
	Founder ids.ClusterID `cbor:"2,keyasint"`
	Store   []ids.Address `cbor:"3,keyasint,omitempty"` // Datagrams leave it out.
}

// Error lets a move be the cause of a call's failure.
func (m *MovedTo) Error() string {
	if len(m.Store) == 0 {
		return fmt.Sprintf("the tenant has moved to cell %s", m.Name)
	}
	members := make([]string, len(m.Store))
	for i, member := range m.Store {
		members[i] = string(member)
	}
	return fmt.Sprintf("the tenant has moved to cell %s, whose store is at %s", m.Name, strings.Join(members, ","))
}

// TellMoved returns the answer to a request for a tenant that has left.
func (r *Request) TellMoved(to *MovedTo) Reply {
	if r.Basic {
		to = nil
	}
	return Reply{Verdict: UnknownTenant, Reason: Moved, MovedTo: to}
}

// cellBytes returns the size of what a reply says about cells. It says one thing at most.
func (r *Reply) cellBytes() int {
	switch {
	case r.MovedTo != nil:
		return movedToBytes + len(r.MovedTo.Name)
	case r.Descent != nil && r.Reason != Moved && r.Verdict != Bounded:
		return descentBytes
	}
	return 0
}

func (r *Reply) appendCell(b []byte) []byte {
	if m := r.MovedTo; m != nil {
		return appendAddress(appendWords(b, uint64(m.Founder)), ids.Address(m.Name))
	}
	return append(appendWords(b, uint64(r.Descent.Founder), uint64(r.Descent.Restored)), r.Descent.Ancestors)
}

func (r *reader) cell(reply *Reply) {
	founder := ids.ClusterID(be.Uint64(r.take(8)))
	if reply.Reason == Moved {
		reply.MovedTo = &MovedTo{Founder: founder, Name: string(r.address())}
		return
	}
	reply.Descent = &Descent{founder, stamp.Timestamp(be.Uint64(r.take(8))), r.take(1)[0]}
}
