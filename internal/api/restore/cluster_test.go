package restore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	minute = 60 * stamp.Second
	hour   = 60 * minute
	dawn   = 1_800_000_000 * stamp.Second
)

// world is the real time, and the IDs that have been drawn.
type world struct {
	t     *testing.T
	now   stamp.Timestamp
	drawn uint64
}

// testCluster is a real catalog, with one server, behind the calls that a restore makes.
type testCluster struct {
	*world
	*catalog.Catalog
	waiting sync.Mutex // A restore asks for the status during its wait.
	term    uint64
	ahead   stamp.Timestamp // How wrong its clocks are.

	oldBuild bool  // Its leader is of release 0.1.0, which takes any restore of the same origin for a repeat.
	lostWith error // What the caller of a restore gets in place of its success.

	interrupted bool         // The operator gives a restore up during its wait.
	meanwhile   func() error // What else happens in that wait. An error ends the restore.
	stalled     func() error // What happens after the go-ahead, in place of the restore.
	sight       sight
	unformed    bool // Its status has no cluster version.
	leaderless  bool
	remembered  []report.Recollection
	unread      map[ids.Address]string
	members     []report.Member
}

// sight is a watch that finds nothing running. It holds the addresses at which no machine answers.
type sight []ids.Address

func (sight) Clear(_ context.Context, lastly func() error) error { return lastly() }
func (sight) Survivors() error                                   { return nil }
func (sight) Doubts() error                                      { return nil }
func (s sight) Silent(address ids.Address) bool                  { return slices.Contains(s, address) }

func (w *world) newCluster() *testCluster {
	w.drawn++
	c := &testCluster{world: w, Catalog: catalog.New(), term: 1}
	c.commit(catalog.Command{Restart: &catalog.Restart{Cluster: ids.ClusterID(w.drawn), Version: version.Newest, Peers: []ids.Address{"a", "b", "c", "d"}}})
	c.register()
	return c
}

func (c *testCluster) commit(cmd catalog.Command) catalog.Result {
	cmd.Time = c.now + c.ahead
	return c.Apply(ids.Position{Term: c.term, Revision: c.Applied.Revision + 1}, &cmd)
}

func (c *testCluster) register() {
	c.drawn++
	c.commit(catalog.Command{Proposal: &catalog.Proposal{
		Server: "s", Incarnation: ids.Incarnation(c.drawn), Register: &catalog.Register{Seen: c.Changed, Build: version.Named("")},
	}})
}

func (c *testCluster) restart() {
	c.term = (c.Era + 1).FirstTerm()
	c.commit(catalog.Command{Restart: &catalog.Restart{}})
	c.register()
}

// run lets time pass, with no outage.
func (c *testCluster) run(d stamp.Timestamp) {
	for end := c.now + d; c.now < end; {
		step := min(end-c.now, 9*stamp.Second)
		c.now += step
		c.commit(catalog.Command{Elapsed: step})
	}
}

// submit sees an operation through.
func (c *testCluster) submit(op catalog.Operation) *catalog.Error {
	for {
		c.drawn++
		outcomes := c.commit(catalog.Command{Submit: &catalog.Submit{Request: catalog.RequestID(c.drawn), Operations: []catalog.Operation{op}}}).Outcomes
		c.commit(catalog.Command{Saved: &catalog.Saved{ByEnough: c.Applied.Revision}})
		c.commit(catalog.Command{Proposal: &catalog.Proposal{Server: "s", Incarnation: c.Servers["s"].Incarnation, Fenced: c.Changed.Revision}})
		if len(outcomes) == 0 {
			return nil
		}
		if err := outcomes[0].Err; err == nil || !err.Busy {
			return err
		}
	}
}

func (c *testCluster) must(op catalog.Operation) {
	c.t.Helper()
	if err := c.submit(op); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) Summary(context.Context, ids.Address) (report.Status, error) {
	c.waiting.Lock()
	defer c.waiting.Unlock()
	store := report.Store{Cluster: c.Cluster.Hex(), Time: c.now.Time(), Recollections: c.remembered, ClusterVersion: c.Version, Members: c.members, UnreadFiles: c.unread}
	if c.members == nil {
		store.Members = report.List(c.Membership.Members, func(a ids.Address) report.Member { return report.Member{Address: a} })
	}
	if c.unformed {
		store.ClusterVersion = 0
	}
	return report.Status{Store: store, Unconfirmed: c.leaderless, Servers: []report.Server{{Address: "s", Alive: true}}, Groups: make([]report.Group, len(c.Groups))}, nil
}

func (c *testCluster) watch(context.Context, *catalog.Backup) watch { return c.sight }
func (c *testCluster) OverruleWitnesses(context.Context) error      { return nil }

func (c *testCluster) RestoreIf(ctx context.Context, file []byte, to stamp.Timestamp, force bool, gate admin.Gate) error {
	op := catalog.Operation{Kind: catalog.Restore, Backup: assert.Must(backup.Decode(file)), To: to, Force: force}
	if c.interrupted {
		return context.Canceled
	}
	if c.meanwhile != nil {
		if err := c.meanwhile(); err != nil {
			return err
		}
	}
	if c.MustWait(op) {
		c.waiting.Lock()
		c.run(catalog.RestoreWait)
		c.waiting.Unlock()
		op.Waited = catalog.RestoreWait
	}
	if err := gate(ctx, func() error { return nil }); err != nil {
		return err
	}
	if c.stalled != nil {
		return c.stalled()
	}
	if !c.oldBuild {
		op = c.Trim(op)
	}
	if err := c.submit(op); err != nil {
		return refusal(err)
	}
	return c.lostWith
}

func (c *testCluster) Backup(context.Context) ([]byte, error) {
	b, err := c.Catalog.Backup()
	if err != nil {
		return nil, err
	}
	return backup.Encode(b), nil
}

func (c *testCluster) addCell(context.Context, string, []string) error {
	return errors.New("no cell answers")
}
