package rig

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func (r *Rig) Terminate(p *cluster.Process) {
	r.T.Helper()
	if status, err := p.Terminate(Deadline(r.T, Patience)); status != 0 || err != nil {
		r.T.Fatalf("on SIGTERM, %v exited with %d, %v; want 0", p, status, err)
	}
}

// With three groups, init puts tenant 1 in group A, 2 in B, 3 in C, 4 in A, and so on.
const (
	GroupA = 1
	GroupB = 2
	GroupC = 3
)

// Hour is an hour in timestamps.
const Hour = uint64(time.Hour/time.Millisecond) << 18

// PushGroupAhead puts a group ahead of real time, and its first tenant an hour further, and has each of its tenants take
// a value there. A later issuer that drops the floor or the offset then goes backward; among synchronised clocks it would get away with it.
func (r *Rig) PushGroupAhead(group uint64) {
	r.T.Helper()
	g := r.StatusNow().Group(group)
	if r.ahead {
		for range 8 { // In a group that is far ahead, each of these gains what a failover would.
			r.Operate("tenant advance %d --to %d", g.Tenants[0], r.ceilingOf(g.Tenants[0]))
		}
	}
	to, err := r.PushAhead(Deadline(r.T, Patience), g.Tenants[0])
	r.Must(err)
	if got := r.Get(g.Tenants[0]); got <= to {
		r.T.Fatalf("after an advance to %d, tenant %d got %d", to, g.Tenants[0], got)
	}
	r.Serves(g.Tenants...)
}

func (r *Rig) ceilingOf(tenant uint64) uint64 {
	r.T.Helper()
	ceiling, err := r.CeilingOf(Deadline(r.T, Patience), tenant)
	r.Must(err)
	return ceiling
}

func (r *Rig) Get(tenant uint64) uint64 {
	r.T.Helper()
	timestamp, err := strconv.ParseUint(strings.TrimSpace(r.Operate("get %d", tenant)), 10, 64)
	r.Must(err)
	return timestamp
}

// Split returns the new group.
func (r *Rig) Split(group uint64, tenants ...uint64) uint64 {
	r.T.Helper()
	var result struct{ Group uint64 }
	r.Must(json.Unmarshal([]byte(r.Operate("group split %d --tenants %s --json", group, Join(tenants, ","))), &result))
	return result.Group
}

// ExpectIn checks that tenants are in a group, and are served there.
func (r *Rig) ExpectIn(group uint64, tenants ...uint64) {
	r.T.Helper()
	status := r.StatusNow()
	for _, tenant := range tenants {
		if got := status.GroupOf(tenant).ID; got != group {
			r.T.Fatalf("tenant %d is in group %d; want %d", tenant, got, group)
		}
	}
	r.Serves(tenants...)
}

// ExpectNoChange checks that during leaves every group as it was, and does not lift it by an hour.
func (r *Rig) ExpectNoChange(during func()) {
	r.T.Helper()
	before := r.StatusNow()
	during()
	after := r.StatusNow()
	for i, g := range after.Groups {
		if was := before.Group(g.ID).Ceiling; g.Ceiling-was < Hour/2 {
			after.Groups[i].Ceiling = was // Ceilings follow the clock.
		}
	}
	if !reflect.DeepEqual(before.Groups, after.Groups) || !reflect.DeepEqual(before.Offsets, after.Offsets) || len(after.Transfers) > 0 {
		r.T.Errorf("the cluster changed from\n%+v\nto\n%+v", before, after)
	}
}

func StartTransfers(t *testing.T, s Shape) *Rig {
	t.Helper()
	s.Lease, s.Ahead = LongLease, true
	r := Start(t, s)
	r.PushGroupAhead(GroupA)
	return r
}

func (r *Rig) AwaitTransfer(source uint64, state string) {
	r.T.Helper()
	r.Await(fmt.Sprintf("the transfer from group %d is %s", source, state), func(s cluster.Status) bool {
		return slices.ContainsFunc(s.Transfers, func(t cluster.Transfer) bool { return t.Source == source && t.State == state })
	})
}
