package owners

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A leaf is up to maxRows rows in order of tenant. It has the same bytes in memory, on a disk and in a message, and they never
// change. Numbers are big-endian:
//
//	first tenant (8) | least group (8) | rows-1 (1) | tenant width (1) | group width (1) | group step (1) | rows
//
// A row is its tenant less the first, and its group less the least, each in as many bytes as the leaf's width for it. Tenants
// of width zero are consecutive. Groups of width zero rise by the step, which is 0 or 1. So consecutive tenants take 2 bytes each
// among 20,000 groups, or none as `tso init` lays them out, and 10 million random IDs take 9 bytes each.
type leaf []byte

const (
	maxRows = 256

	leastGroupAt  = 8
	lastRowAt     = 16
	tenantWidthAt = 17
	groupWidthAt  = 18
	groupStepAt   = 19
	headerBytes   = 20
)

func (l leaf) first() ids.TenantID { return ids.TenantID(binary.BigEndian.Uint64(l)) }
func (l leaf) last() ids.TenantID  { return l.tenant(l.rows() - 1) }
func (l leaf) rows() int           { return int(l[lastRowAt]) + 1 }
func (l leaf) rowBytes() int       { return int(l[tenantWidthAt]) + int(l[groupWidthAt]) }

// number reads the number of some width that ends at a place. The header makes room for a whole word before any row.
func (l leaf) number(end int, width byte) uint64 {
	return binary.BigEndian.Uint64(l[end-8:end]) & (math.MaxUint64 >> ((64 - 8*width) & 63))
}

func (l leaf) tenant(row int) ids.TenantID {
	width := l[tenantWidthAt]
	if width == 0 {
		return l.first() + ids.TenantID(row)
	}
	return l.first() + ids.TenantID(l.number(headerBytes+row*l.rowBytes()+int(width), width))
}

func (l leaf) group(row int) ids.GroupID {
	least, width := binary.BigEndian.Uint64(l[leastGroupAt:]), l[groupWidthAt]
	if width == 0 {
		return ids.GroupID(least + uint64(row)*uint64(l[groupStepAt]))
	}
	return ids.GroupID(least + l.number(headerBytes+(row+1)*l.rowBytes(), width))
}

// groupOf returns a tenant's group, or zero. The leaf may be nil, and next is as in search.
func (l leaf) groupOf(tenant, next ids.TenantID) ids.GroupID {
	if l == nil || tenant < l.first() {
		return 0
	}
	if row, found := l.search(tenant, next); found {
		return l.group(row)
	}
	return 0
}

// guess returns a row by proportion. If the IDs are at all even it is a few rows out, and touches fewer cache lines than bisection.
func (l leaf) guess(tenant, next ids.TenantID, rows int) int {
	return int(min(float64(tenant-l.first())/float64(max(next-l.first(), 1))*float64(rows), float64(rows-1)))
}

// search returns a tenant's row, or else the row that it would take. The tenant must not be before the first. The argument next is
// the first tenant of the next leaf, or zero if that is not known.
func (l leaf) search(tenant, next ids.TenantID) (row int, found bool) {
	rows, distance := l.rows(), uint64(tenant-l.first())
	if l[tenantWidthAt] == 0 {
		return int(min(distance, uint64(rows))), distance < uint64(rows)
	}
	if next == 0 {
		next = l.last()
	}
	low, high := 0, rows-1
	row = l.guess(tenant, next, rows)
	for stride := 1; low <= high; stride *= 2 {
		switch at := l.tenant(row); {
		case at == tenant:
			return row, true
		case at < tenant:
			low = row + 1
			row = min(row+stride, (low+high)/2)
		default:
			high = row - 1
			row = max(row-stride, (low+high)/2)
		}
	}
	return low, false
}

// unpack appends the leaf's rows to a list.
func (l leaf) unpack(to []Row) []Row {
	to = slices.Grow(to, l.rows())
	rows, first, least := to[len(to):][:l.rows()], l.first(), ids.GroupID(binary.BigEndian.Uint64(l[leastGroupAt:]))
	tenantWidth, groupWidth, step, size := l[tenantWidthAt], l[groupWidthAt], ids.GroupID(l[groupStepAt]), l.rowBytes()
	if tenantWidth == 0 || groupWidth == 0 {
		for i := range rows {
			rows[i] = Row{first + ids.TenantID(i), least + ids.GroupID(i)*step}
		}
	}
	if tenantWidth != 0 {
		for i, end := 0, headerBytes+int(tenantWidth); i < len(rows); i, end = i+1, end+size {
			rows[i].Tenant = first + ids.TenantID(l.number(end, tenantWidth))
		}
	}
	if groupWidth != 0 {
		for i, end := 0, headerBytes+size; i < len(rows); i, end = i+1, end+size {
			rows[i].Group = least + ids.GroupID(l.number(end, groupWidth))
		}
	}
	return to[:len(to)+len(rows)]
}

// header returns a leaf that has yet to be given its rows, with room for a word beyond them.
func header(first ids.TenantID, least ids.GroupID, rows int, tenantWidth, groupWidth, step byte) leaf {
	size := headerBytes + rows*int(tenantWidth+groupWidth)
	l := make(leaf, size, size+8)
	binary.BigEndian.PutUint64(l, uint64(first))
	binary.BigEndian.PutUint64(l[leastGroupAt:], uint64(least))
	l[lastRowAt], l[tenantWidthAt], l[groupWidthAt], l[groupStepAt] = byte(rows-1), tenantWidth, groupWidth, step
	return l
}

// pack returns the leaf of 1 to maxRows sorted rows.
func pack(rows []Row) leaf {
	first, least, most, rising := rows[0].Tenant, rows[0].Group, rows[0].Group, true
	for i, row := range rows {
		least, most = min(least, row.Group), max(most, row.Group)
		rising = rising && row.Group == rows[0].Group+ids.GroupID(i)
	}
	span := uint64(rows[len(rows)-1].Tenant - first)
	tenantWidth, groupWidth, step := widthOf(span), widthOf(uint64(most-least)), byte(0)
	if span == uint64(len(rows)-1) {
		tenantWidth = 0
	}
	if rising {
		groupWidth, step = 0, 1
	}
	l := header(first, least, len(rows), tenantWidth, groupWidth, step)
	// Each number is written as the front of a whole word, whose rest the next one overwrites.
	room, at := l[:cap(l)], headerBytes
	for _, row := range rows {
		binary.BigEndian.PutUint64(room[at:], uint64(row.Tenant-first)<<((64-8*tenantWidth)&63))
		at += int(tenantWidth)
		binary.BigEndian.PutUint64(room[at:], uint64(row.Group-least)<<((64-8*groupWidth)&63))
		at += int(groupWidth)
	}
	return l
}

// withNew returns what pack would make of l and some sorted rows, if that only copies l's bytes around theirs. Otherwise it returns
// nil. Random IDs nearly always fit so, a few to a leaf, and this is several times quicker than unpacking the others.
func (l leaf) withNew(rows []Row) leaf {
	if l == nil || l.rows() < minRows || l.rows()+len(rows) > maxRows {
		return nil
	}
	first, least := l.first(), ids.GroupID(binary.BigEndian.Uint64(l[leastGroupAt:]))
	tenantWidth, groupWidth, size := l[tenantWidthAt], l[groupWidthAt], l.rowBytes()
	// New rows could make the tenants or the groups of any other leaf consecutive.
	if tenantWidth < 2 || groupWidth == 0 || groupWidth == 1 && l.group(0) < l.group(1) && l.group(1) < l.group(2) {
		return nil
	}
	for i, row := range rows {
		inOrder := row.Tenant > first && (i == 0 || row.Tenant > rows[i-1].Tenant)
		if !inOrder || row.Group < least || widthOf(uint64(row.Tenant-first)) > tenantWidth || widthOf(uint64(row.Group-least)) > groupWidth {
			return nil
		}
	}
	longer, rest := header(first, least, l.rows()+len(rows), tenantWidth, groupWidth, 0)[:headerBytes], l[headerBytes:]
	for _, row := range rows {
		before, exists := l.search(row.Tenant, 0)
		if exists {
			return nil
		}
		kept := len(rest) - (l.rows()-before)*size
		longer, rest = append(longer, rest[:kept]...), rest[kept:]
		longer = appendNumber(appendNumber(longer, uint64(row.Tenant-first), tenantWidth), uint64(row.Group-least), groupWidth)
	}
	return append(longer, rest...)
}

// appendNumber appends a number of 1 to 8 bytes.
func appendNumber(to leaf, n uint64, width byte) leaf {
	return binary.BigEndian.AppendUint64(to, n<<(64-8*width))[:len(to)+int(width)]
}

func widthOf(n uint64) byte { return byte(bits.Len64(n)+7) / 8 }

// valid reports whether some bytes are a leaf of tenants that come after another, each of which has a group.
func (l leaf) valid(after ids.TenantID) bool {
	if len(l) < headerBytes || l[tenantWidthAt] > 8 || l[groupWidthAt] > 8 || len(l) != headerBytes+l.rows()*l.rowBytes() || l.tenant(0) != l.first() {
		return false
	}
	if least, most := l.group(0), l.group(l.rows()-1); l.rowBytes() == 0 { // The rows rise evenly, unless they wrap around.
		return after < l.first() && l.first() <= l.last() && 0 < least && least <= most
	}
	var room [maxRows]Row
	for _, row := range l.unpack(room[:0]) {
		if row.Tenant <= after || row.Group == 0 {
			return false
		}
		after = row.Tenant
	}
	return true
}
