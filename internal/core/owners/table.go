// Package owners records which group owns each tenant, for tens of millions of tenants. A Table finds a tenant's group, and a
// List holds one group's tenants.
//
// Neither ever changes: a change returns a new value that shares most of the old one's memory. So a copy costs nothing, and
// another goroutine may encode it while the catalog goes on.
package owners

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Row says which group owns a tenant. In a change, group zero deletes the tenant.
type Row struct {
	Tenant ids.TenantID
	Group  ids.GroupID
}

// Table is a B+ tree of rows, by tenant. The zero Table is empty.
type Table struct {
	root        node
	rows, bytes int
}

// node is a leaf, or has up to maxChildren children, or is the root of an empty table.
type node struct {
	leaf   leaf
	branch *branch
}

type branch struct {
	count    int
	firsts   [maxChildren]ids.TenantID // The first tenant under each child.
	children [maxChildren]node
}

// siblings are some nodes of one height, in order, that have yet to be given a branch.
type siblings struct {
	firsts []ids.TenantID
	nodes  []node
}

const (
	maxChildren = 32
	// A leaf with fewer than minRows takes in the one before it, or deletions could leave a leaf for each tenant.
	minRows = maxRows / 4
	// framingBytes is the most that CBOR puts before a leaf.
	framingBytes = 3
)

// Len returns the number of tenants.
func (t Table) Len() int { return t.rows }

// Bytes is about the size of the table's encoding.
func (t Table) Bytes() int { return t.bytes }

// Is reports, in no time, whether two tables are copies of one. It is false for a table of one leaf.
func (t Table) Is(other Table) bool {
	return t.root.branch != nil && t.root.branch == other.root.branch
}

// Of returns the group that owns a tenant, or zero.
func (t Table) Of(tenant ids.TenantID) ids.GroupID {
	l, next := t.leafFor(tenant)
	return l.groupOf(tenant, next)
}

// leafFor returns the only leaf that can have a tenant, or nil, and the first tenant of the next leaf, or zero.
func (t Table) leafFor(tenant ids.TenantID) (_ leaf, next ids.TenantID) {
	n := t.root
	for b := n.branch; b != nil; b = n.branch {
		at := b.childFor(tenant)
		if at+1 < b.count {
			next = b.firsts[at+1]
		}
		n = b.children[at]
	}
	return n.leaf, next
}

// childFor returns the last child that begins at or before a tenant, or else the first. Tenants come in no order, so the search
// has no jump that could be mispredicted.
func (b *branch) childFor(tenant ids.TenantID) (at int) {
	for n := b.count; n > 1; n -= n / 2 {
		var passed int
		if b.firsts[at+n/2] <= tenant {
			passed = 1
		}
		at += n / 2 & -passed
	}
	return at
}

// All yields each tenant and its group, in order of tenant.
func (t Table) All() iter.Seq2[ids.TenantID, ids.GroupID] { return t.Unshared(Table{}) }

// Unshared is like All, but skips the leaves that another table has too. So it yields every row that the other lacks, and a few more.
func (t Table) Unshared(other Table) iter.Seq2[ids.TenantID, ids.GroupID] {
	return func(yield func(ids.TenantID, ids.GroupID) bool) {
		var room [maxRows]Row
		others := other.root.appendLeaves(nil)
		for _, l := range t.root.appendLeaves(nil) {
			for len(others) > 0 && others[0].first() < l.first() {
				others = others[1:]
			}
			if len(others) > 0 && bytes.Equal(others[0], l) {
				continue
			}
			for _, row := range l.unpack(room[:0]) {
				if !yield(row.Tenant, row.Group) {
					return
				}
			}
		}
	}
}

func (n node) appendLeaves(to []leaf) []leaf {
	if n.leaf != nil {
		return append(to, n.leaf)
	}
	if n.branch != nil {
		for _, child := range n.branch.children[:n.branch.count] {
			to = child.appendLeaves(to)
		}
	}
	return to
}

// With returns the table after some changes, of which a later one overrides an earlier one. It sorts the changes in place.
func (t Table) With(changes []Row) Table {
	if len(changes) == 0 {
		return t
	}
	e := editor{Table: t}
	e.root = rootOf(e.edit(nil, t.root, sortByTenant(changes)))
	return e.Table
}

// editor is a table that is being changed.
type editor struct {
	Table
	merged []Row // Room for the rows of the leaf that is being rewritten.
}

// edit appends to a list the nodes that take n's place after some sorted changes.
func (e *editor) edit(to []node, n node, changes []Row) []node {
	if n.branch == nil {
		return e.editLeaf(to, n.leaf, changes)
	}
	b, done := n.branch, 0
	edited := siblings{make([]ids.TenantID, 0, b.count+1), make([]node, 0, b.count+1)}
	keep := func(upTo int) {
		edited.firsts, edited.nodes = append(edited.firsts, b.firsts[done:upTo]...), append(edited.nodes, b.children[done:upTo]...)
	}
	for len(changes) > 0 {
		at, own := b.childFor(changes[0].Tenant), len(changes)
		if at+1 < b.count {
			own, _ = slices.BinarySearchFunc(changes, b.firsts[at+1], func(r Row, next ids.TenantID) int { return cmp.Compare(r.Tenant, next) })
		}
		keep(at)
		before := max(len(edited.nodes)-1, 0) // A small leaf may replace the one before it too.
		edited.nodes = e.edit(edited.nodes, b.children[at], changes[:own])
		edited.firsts = appendFirsts(edited.firsts[:before], edited.nodes[before:])
		changes, done = changes[own:], at+1
	}
	keep(b.count)
	return edited.appendBranches(to)
}

func (e *editor) editLeaf(to []node, l leaf, changes []Row) []node {
	if longer := l.withNew(changes); longer != nil {
		e.rows, e.bytes = e.rows+len(changes), e.bytes+len(longer)-len(l)
		return append(to, node{leaf: longer})
	}
	var room [maxRows]Row
	old, merged := e.drop(room[:0], l), slices.Grow(e.merged[:0], maxRows+len(changes))
	for i, change := range changes {
		if i+1 < len(changes) && changes[i+1].Tenant == change.Tenant {
			continue
		}
		before := 0
		for before < len(old) && old[before].Tenant < change.Tenant {
			before++
		}
		merged, old = append(merged, old[:before]...), old[before:]
		if len(old) > 0 && old[0].Tenant == change.Tenant {
			old = old[1:]
		}
		if change.Group != 0 {
			merged = append(merged, change)
		}
	}
	merged = append(merged, old...)
	if len(merged) > 0 && len(merged) < minRows && len(to) > 0 {
		merged, to = slices.Insert(merged, 0, e.drop(room[:0], to[len(to)-1].leaf)...), to[:len(to)-1]
	}
	for from, upTo := range evenParts(len(merged), maxRows) {
		to = e.add(to, pack(merged[from:upTo]))
	}
	e.merged = merged
	return to
}

// drop takes a leaf, which may be nil, out of the totals, and appends its rows to a list.
func (t *Table) drop(to []Row, l leaf) []Row {
	if l == nil {
		return to
	}
	t.rows, t.bytes = t.rows-l.rows(), t.bytes-len(l)-framingBytes
	return l.unpack(to)
}

// add counts a leaf in the totals, and appends it to a list.
func (t *Table) add(to []node, l leaf) []node {
	t.rows, t.bytes = t.rows+l.rows(), t.bytes+len(l)+framingBytes
	return append(to, node{leaf: l})
}

func appendFirsts(to []ids.TenantID, nodes []node) []ids.TenantID {
	for _, n := range nodes {
		if n.branch != nil {
			to = append(to, n.branch.firsts[0])
		} else {
			to = append(to, n.leaf.first())
		}
	}
	return to
}

// appendBranches appends to a list as many branches as the siblings need.
func (s siblings) appendBranches(to []node) []node {
	for from, upTo := range evenParts(len(s.nodes), maxChildren) {
		b := &branch{count: upTo - from}
		copy(b.firsts[:], s.firsts[from:upTo])
		copy(b.children[:], s.nodes[from:upTo])
		to = append(to, node{branch: b})
	}
	return to
}

// rootOf puts branches above some nodes of one height, until there is one.
func rootOf(nodes []node) node {
	for len(nodes) > 1 {
		nodes = siblings{appendFirsts(nil, nodes), nodes}.appendBranches(nil)
	}
	if len(nodes) == 0 {
		return node{}
	}
	root := nodes[0]
	for root.branch != nil && root.branch.count == 1 {
		root = root.branch.children[0]
	}
	return root
}

// evenParts yields the bounds of the fewest equal parts of n things that have no more than most each.
func evenParts(n, most int) iter.Seq2[int, int] {
	return func(yield func(from, upTo int) bool) {
		parts := (n + most - 1) / most
		for i := range parts {
			if !yield(i*n/parts, (i+1)*n/parts) {
				return
			}
		}
	}
}

// RoundRobin returns the table of tenants 1 to some number, dealt in turn to groups 1 to some number.
func RoundRobin(tenants, groups uint64) (t Table) {
	leaves := make([]node, 0, tenants/maxRows+1)
	var room [maxRows]Row
	for done := uint64(0); done < tenants; done += maxRows {
		rows := room[:min(maxRows, tenants-done)]
		if done%groups+uint64(len(rows)) <= groups {
			leaves = t.add(leaves, header(ids.TenantID(done+1), ids.GroupID(done%groups+1), len(rows), 0, 0, 1))
			continue
		}
		for i := range rows {
			rows[i] = Row{ids.TenantID(done + uint64(i) + 1), ids.GroupID((done+uint64(i))%groups + 1)}
		}
		leaves = t.add(leaves, pack(rows))
	}
	t.root = rootOf(leaves)
	return t
}

// Repacked returns the same rows in leaves that do not depend on the order in which the rows came.
func (t Table) Repacked() Table {
	rows := make([]Row, 0, t.rows)
	for _, l := range t.root.appendLeaves(nil) {
		rows = l.unpack(rows)
	}
	return Table{}.With(rows)
}
