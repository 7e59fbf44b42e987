package catalog

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/ledgerline/tso/internal/base/ids"
)

// acceptedIndex finds records in Ledger.Accepted, so that a command costs the same however many are remembered.
type acceptedIndex struct {
	dropped   int                    // How many records have left the front of the list.
	places    map[uint64]int         // By ID, and counting the dropped records.
	byRequest map[RequestID][]uint64 // The IDs of the records that have a Request.
	names     int                    // The tenants and groups in all the records.
	filters   []filter               // One for each record.
}

// filter is a Bloom filter of the tenants that a command names. Commands whose filters share no bit name nothing in common,
// unless one is not Churn: such a command has every bit.
type filter [4]uint64

// maxFiltered is the number of tenants at which a filter is nearly full.
const maxFiltered = 512

func filterOf(op Operation) (f filter) {
	if !op.Churn() || len(op.Groups) > 0 || op.Server != "" || len(op.Tenants) == 0 || len(op.Tenants) > maxFiltered {
		return filter{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	}
	for _, tenant := range op.Tenants {
		bit := uint64(tenant) * 0x9e3779b97f4a7c15 >> 56 // Fibonacci hashing.
		f[bit/64] |= 1 << (bit % 64)
	}
	return f
}

func (f *filter) meets(g *filter) bool { return f[0]&g[0]|f[1]&g[1]|f[2]&g[2]|f[3]&g[3] != 0 }

// acceptedAs returns the record of the command with an ID, or nil.
func (c *Catalog) acceptedAs(id uint64) *Accepted {
	if place, found := c.accepted.places[id]; found {
		return &c.Accepted[place-c.accepted.dropped]
	}
	return nil
}

// acceptedAfter returns the records that follow the one with an ID.
func (c *Catalog) acceptedAfter(id uint64) []Accepted {
	return c.Accepted[c.accepted.places[id]-c.accepted.dropped+1:]
}

// firstAcceptedAfter returns the index of the first record that is later than a position.
func (c *Catalog) firstAcceptedAfter(p ids.Position) int {
	return sort.Search(len(c.Accepted), func(i int) bool { return p.Before(c.Accepted[i].At) })
}

// rivalsOf yields, latest first, the records since op's Basis that may name the same thing as op. Any other costs a nanosecond.
func (c *Catalog) rivalsOf(op Operation) iter.Seq[*Accepted] {
	return func(yield func(*Accepted) bool) {
		first := c.firstAcceptedAfter(*op.Basis)
		own := filterOf(op)
		for i := len(c.Accepted) - 1; i >= first; i-- {
			if c.accepted.filters[i].meets(&own) && !yield(&c.Accepted[i]) {
				return
			}
		}
	}
}

func (c *Catalog) appendAccepted(a Accepted) {
	x := &c.accepted
	if x.places == nil {
		x.places, x.byRequest = map[uint64]int{}, map[RequestID][]uint64{}
	}
	x.places[a.ID], x.names = x.dropped+len(c.Accepted), x.names+len(a.Tenants)+len(a.Groups)
	if a.Request != 0 {
		x.byRequest[a.Request] = append(x.byRequest[a.Request], a.ID)
	}
	x.filters = append(x.filters, filterOf(Operation{Kind: a.Kind, Tenants: a.Tenants, Groups: a.Groups, Server: a.Server}))
	c.Accepted = append(c.Accepted, a)
}

// forgetAccepted drops the record with an ID, if there is one.
func (c *Catalog) forgetAccepted(id uint64) {
	x, a := &c.accepted, c.acceptedAs(id)
	if a == nil {
		return
	}
	at := x.places[id] - x.dropped
	delete(x.places, id)
	x.names -= len(a.Tenants) + len(a.Groups)
	x.byRequest[a.Request] = slices.DeleteFunc(x.byRequest[a.Request], func(other uint64) bool { return other == id })
	if len(x.byRequest[a.Request]) == 0 {
		delete(x.byRequest, a.Request)
	}
	if at == 0 {
		*a = Accepted{}
		c.Accepted, x.filters, x.dropped = c.Accepted[1:], x.filters[1:], x.dropped+1
		return
	}
	c.Accepted, x.filters = slices.Delete(c.Accepted, at, at+1), slices.Delete(x.filters, at, at+1)
	for _, later := range c.Accepted[at:] {
		x.places[later.ID]--
	}
}

// indexAccepted builds the index of a list that has just been loaded.
func (c *Catalog) indexAccepted() {
	loaded := c.Accepted
	c.Accepted, c.accepted = loaded[:0], acceptedIndex{}
	for _, a := range loaded {
		c.appendAccepted(a)
	}
}
