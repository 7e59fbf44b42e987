package cells_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

const (
	dawn = 1_800_000_000 * stamp.Second
	hour = 3600 * stamp.Second
)

// world is some cells with real catalogs, and the messages between them. It plays their leaders, servers and operators.
type world struct {
	t     testing.TB
	now   stamp.Timestamp
	drawn uint64
	cells []*cell
	mail  []letter
	log   []string

	highest map[ids.TenantID]stamp.Timestamp
}

type cell struct {
	*catalog.Catalog
	w     *world
	name  string
	id    ids.ClusterID
	ahead stamp.Timestamp // Its clock's error.
	term  uint64
	taken map[ids.GroupID]stamp.Timestamp
}

// letter is a call or an answer. It goes to whichever cluster is that cell when it arrives.
type letter struct {
	from, to *cell
	call     *cells.Call
	answer   *cells.Answer
}

var servers = []ids.Address{"s1", "s2"}

// newWorld makes a cell for each error of a clock. The first has tenants 1 to so many.
func newWorld(t *testing.T, tenants uint64, ahead ...stamp.Timestamp) *world {
	return newWorldOf(t, catalog.Initial{Groups: 3, Tenants: tenants}, ahead)
}

func newWorldOf(t testing.TB, initial catalog.Initial, ahead []stamp.Timestamp) *world {
	w := &world{t: t, now: dawn, highest: map[ids.TenantID]stamp.Timestamp{}}
	for i, ahead := range ahead {
		c := &cell{w: w, name: string(rune('a' + i)), ahead: ahead}
		w.cells = append(w.cells, c)
		c.form()
		c.id = c.Cluster
		c.must(catalog.Operation{Kind: catalog.Init, Initial: initial})
		initial.Tenants = 0
	}
	w.pass(10 * stamp.Second)
	return w
}

func (w *world) linkAll() *world {
	for i, c := range w.cells {
		for _, other := range w.cells[i+1:] {
			c.add(other)
			other.add(c)
		}
	}
	return w
}

func (w *world) note(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	for _, line := range w.log[max(0, len(w.log)-80):] {
		w.t.Log(line)
	}
	w.t.Fatalf(format, args...)
}

func (w *world) draw() uint64 {
	w.drawn++
	return w.drawn
}

func (w *world) pass(d stamp.Timestamp) {
	w.now += d
	for _, c := range w.cells {
		c.commit(catalog.Command{})
	}
}

// form gives the cell a new, empty store.
func (c *cell) form() {
	c.Catalog, c.term, c.taken = catalog.New(), 1, map[ids.GroupID]stamp.Timestamp{}
	c.commit(catalog.Command{Restart: &catalog.Restart{Cluster: ids.ClusterID(c.w.draw()), Version: version.Newest, Peers: c.members()}})
	c.register()
}

func (c *cell) members() []ids.Address { return []ids.Address{ids.Address(c.name + ":1")} }

func (c *cell) register() {
	for _, s := range servers {
		register := &catalog.Register{Seen: c.Changed, Lease: time.Second, Build: version.Named("test")}
		c.commit(catalog.Command{Proposal: &catalog.Proposal{Server: s, Incarnation: ids.Incarnation(c.w.draw()), Register: register}})
	}
}

// commit applies an entry after a trip through its encoding, and posts the calls that it makes.
func (c *cell) commit(cmd catalog.Command) []catalog.Outcome {
	cmd.Time = c.w.now + c.ahead
	entry, logged := codec.Encode(cmd), new(catalog.Command)
	assert.NoError(codec.DecodeExactly(entry, logged))
	outcomes := c.ApplyEntry(ids.Position{Term: c.term, Revision: c.Applied.Revision + 1}, logged, entry).Outcomes
	if c.Owners.Len() < 100 {
		assert.NoError(c.Verify())
	}
	for _, o := range outcomes {
		if o.Call != nil {
			c.post(o.Call)
		}
	}
	return outcomes
}

func (c *cell) post(call *cells.Call) {
	for _, to := range c.w.cells {
		if to.id == call.To {
			c.w.mail = append(c.w.mail, letter{from: c, to: to, call: call})
		}
	}
}

// submit returns an operation's outcome, or a zero one if it has not ended.
func (c *cell) submit(op catalog.Operation) (outcome catalog.Outcome) {
	request := catalog.RequestID(c.w.draw())
	for _, o := range c.commit(catalog.Command{Submit: &catalog.Submit{Request: request, Operations: []catalog.Operation{op}}}) {
		if o.Request == request {
			outcome = o
		}
	}
	return outcome
}

func (c *cell) must(op catalog.Operation) {
	c.w.t.Helper()
	if err := c.submit(op).Err; err != nil {
		c.w.fail("%s in cell %s: %v", op.Kind, c.name, err)
	}
	c.work()
}

func (c *cell) add(other *cell) {
	answer := other.Glance(c.Greeting(0))
	c.must(catalog.Operation{Kind: catalog.AddCell, Members: other.members(), Cell: &catalog.CellOperands{Name: other.name, Answer: answer}})
}

func offer(to string, tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Offer, Tenants: tenants, Cell: &catalog.CellOperands{Name: to}}
}

func (c *cell) exchange(operands catalog.CellOperands) catalog.Outcome {
	return c.submit(catalog.Operation{Kind: catalog.Exchange, Cell: &operands})
}

// call does what a new leader does for another cell.
func (c *cell) call(other *cell) {
	switch at, known := c.Cells.WithID(other.id); {
	case !known || len(c.Groups) == 0 || c.Cells.Cells[at].Standing != cells.Linked && c.Cells.Cells[at].AskFrom == 0:
	case c.Cells.Wants(at):
		c.exchange(catalog.CellOperands{To: at})
	default:
		c.post(c.Greeting(other.id))
	}
}

func (w *world) deliver(l letter) {
	if l.answer != nil {
		if l.answer.Turn != (ids.Position{}) || l.to.IsNews(l.answer) {
			l.to.exchange(catalog.CellOperands{Answer: l.answer})
		}
		return
	}
	answer := l.to.Glance(l.call)
	if answer == nil {
		answer = l.to.exchange(catalog.CellOperands{Call: l.call}).Answer
	}
	w.mail = append(w.mail, letter{from: l.to, to: l.from, answer: answer})
}

// deliverAll delivers what is in the mail now, and nothing that follows from it.
func (w *world) deliverAll() {
	mail := w.mail
	w.mail = nil
	for _, l := range mail {
		w.deliver(l)
	}
}

// fence has a server confirm its seals, and say what it has taken.
func (c *cell) fence(server ids.Address) {
	p := &catalog.Proposal{Server: server, Incarnation: c.Servers[server].Incarnation, Fenced: c.Changed.Revision, Closing: &catalog.Closing{Taken: c.taken}}
	c.commit(catalog.Command{Proposal: p})
}

func (c *cell) save() { c.commit(catalog.Command{Saved: &catalog.Saved{ByEnough: c.Applied.Revision}}) }

// work plays healthy servers and members until the cell has nothing left to do by itself.
func (c *cell) work() {
	for range 3 {
		if c.HasAnnouncements() {
			c.save()
		}
		if c.Cells.Due.Len() > 0 {
			c.exchange(catalog.CellOperands{})
		}
		for _, s := range servers {
			if len(c.Transfers) > 0 {
				c.fence(s)
			}
		}
	}
}

// restartStore opens a new era, as after a blackout.
func (c *cell) restartStore() {
	c.term = (c.Era + 1).FirstTerm()
	c.commit(catalog.Command{Restart: &catalog.Restart{}})
	c.register()
}

// reload replaces the catalog with what its snapshot holds.
func (c *cell) reload() {
	snapshot := c.Snapshot()
	c.Catalog = assert.Must(catalog.Load(snapshot))
	if !bytes.Equal(snapshot, c.Snapshot()) {
		c.w.fail("the snapshot of cell %s has changed by being loaded", c.name)
	}
}

func (c *cell) backup() *catalog.Backup {
	b, err := c.Backup()
	if err != nil {
		c.w.fail("backing up cell %s: %v", c.name, err)
	}
	read := new(catalog.Backup)
	assert.NoError(codec.DecodeExactly(codec.Encode(b), read))
	return read
}

func (c *cell) restore(b *catalog.Backup) {
	c.form()
	c.finishRestore(b, nil)
}

func (c *cell) finishRestore(b *catalog.Backup, operands *catalog.CellOperands) {
	c.w.pass(catalog.RestoreWait)
	for _, op := range (catalog.Operation{Kind: catalog.Restore, Backup: b, Waited: catalog.RestoreWait, Cell: operands}).InParts(1) {
		if size := len(codec.Encode(op)); size > 600<<10 {
			c.w.fail("an entry of the restore has %d bytes", size)
		}
		if err := c.submit(op).Err; err != nil {
			c.w.fail("restoring cell %s: %v", c.name, err)
		}
	}
}

// issue returns a tenant's next timestamp, or zero if the cell does not serve it. A busy group has counted up to its ceiling.
func (c *cell) issue(tenant ids.TenantID, busy bool) stamp.Timestamp {
	g := c.GroupOf(tenant)
	if g == nil || g.Primary == "" {
		return 0
	}
	raise := []catalog.Raise{{Group: g.ID, Epoch: g.Epoch}}
	c.commit(catalog.Command{Proposal: &catalog.Proposal{Server: g.Primary, Incarnation: c.Servers[g.Primary].Incarnation, Raise: raise}})
	value := max(c.taken[g.ID], g.Floor, c.w.now+c.ahead) + 1
	if busy {
		value = max(value, g.Ceiling-100)
	}
	if value > g.Ceiling || c.GroupOf(tenant) != g {
		return 0
	}
	c.taken[g.ID] = value
	offset, _ := c.OffsetOf(tenant)
	return value + offset
}

// holders names the cells that serve a tenant.
func (w *world) holders(tenant ids.TenantID) (names string) {
	for _, c := range w.cells {
		if c.Owners.Of(tenant) != 0 {
			names += c.name
		}
	}
	return names
}

// ask takes a timestamp wherever a tenant is served, and fails unless it is above all before.
func (w *world) ask(tenant ids.TenantID, busy bool) {
	w.t.Helper()
	for _, c := range w.cells {
		if value := c.issue(tenant, busy); value != 0 {
			if value <= w.highest[tenant] {
				w.fail("cell %s has given tenant %d a timestamp that is %v below an earlier one", c.name, tenant, w.highest[tenant].Time().Sub(value.Time()))
			}
			w.highest[tenant] = value
		}
	}
}

// heal loses the mail, and runs some cells, or else all, without a fault for the 10 s in which tenants must be served.
func (w *world) heal(up ...*cell) {
	if up == nil {
		up = w.cells
	}
	for range 10 {
		w.mail = nil
		for _, c := range up {
			c.work()
			for _, other := range up {
				c.call(other)
			}
		}
		for trips := 0; len(w.mail) > 0 && trips < 12; trips++ {
			w.deliverAmong(up)
		}
		w.pass(stamp.Second)
	}
}

func (w *world) deliverAmong(up []*cell) {
	var reachable []letter
	for _, l := range w.mail {
		for _, c := range up {
			if l.to == c {
				reachable = append(reachable, l)
			}
		}
	}
	w.mail = reachable
	w.deliverAll()
	for _, c := range up {
		c.work()
	}
}

func (w *world) expect(tenant ids.TenantID, holders string) {
	w.t.Helper()
	if got := w.holders(tenant); got != holders {
		w.fail("tenant %d is served by %q; want %q", tenant, got, holders)
	}
}

func (w *world) transfer(from, to *cell, tenants ...ids.TenantID) {
	w.t.Helper()
	from.must(offer(to.name, tenants...))
	w.heal(from, to)
	if to.Owners.Of(tenants[0]) == 0 || from.Owners.Of(tenants[0]) != 0 {
		w.fail("tenant %d has not moved from cell %s to cell %s", tenants[0], from.name, to.name)
	}
}
