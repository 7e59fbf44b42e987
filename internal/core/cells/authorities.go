package cells

import (
	"bytes"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
)

// MaxAuthorityBytes bounds the certificates of one Authority.
const MaxAuthorityBytes = 16 << 10

// Authority is an operator's word that the members which some certificate authorities vouch for are those of one cell. They may
// make that cell's calls, and nothing else.
type Authority struct {
	Name         string `cbor:"1,keyasint"`
	Certificates []byte `cbor:"2,keyasint"` // As in a ca.crt.
	// ID is the cell's, or zero until it has answered at Members. It answers only once its own operator trusts this cell.
	ID      ids.ClusterID `cbor:"3,keyasint,omitempty"`
	Members []ids.Address `cbor:"4,keyasint,omitempty"`

	// Once the cell has replaced its Certificates, Given are the operator's, and Vouchers the keys on whose word they have changed.
	Given    []byte      `cbor:"5,keyasint,omitempty" since:"6"`
	Vouchers []ids.KeyID `cbor:"6,keyasint,omitempty" since:"6"`
}

// maxVouchers bounds those. It is enough for dozens of new authorities.
const maxVouchers = 256

// Renewal is a cell's word, under the authorities that were trusted for it, that it has others now.
type Renewal struct {
	Cell     ids.ClusterID `cbor:"1,keyasint"`
	Old      []byte        `cbor:"2,keyasint"`
	New      []byte        `cbor:"3,keyasint"`
	Vouchers []ids.KeyID   `cbor:"4,keyasint"` // The key of the member that has answered, and those of its issuers.
}

// renewed returns the place of the authority that a renewal changes, and its new record. The place is -1 if the renewal is late or too large.
func (s *State) renewed(r *Renewal) (int, Authority) {
	at := slices.IndexFunc(s.Authorities, func(a Authority) bool { return a.ID == r.Cell && bytes.Equal(a.Certificates, r.Old) })
	if at < 0 {
		return -1, Authority{}
	}
	a := s.Authorities[at]
	if a.Given == nil {
		a.Given = a.Certificates
	}
	a.Certificates, a.Vouchers = r.New, slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Vouchers, r.Vouchers))))
	if len(a.Certificates) > MaxAuthorityBytes || len(a.Vouchers) > maxVouchers {
		return -1, Authority{}
	}
	return at, a
}

// IsRenewed reports whether the authority of a name rests on that cell's own word.
func (s *State) IsRenewed(name string) bool {
	at := s.authorityNamed(name)
	return at >= 0 && s.Authorities[at].Given != nil
}

// TakesRenewal reports whether Renew would change anything.
func (s *State) TakesRenewal(r *Renewal) bool {
	at, _ := s.renewed(r)
	return at >= 0
}

// Renew trusts a cell's new authorities in place of its old ones.
func (s *State) Renew(r *Renewal) {
	if at, a := s.renewed(r); at >= 0 {
		s.Authorities = slices.Clone(s.Authorities)
		s.Authorities[at] = a
	}
}

// UndoRenewals goes back to the operator's word wherever a revoked key has had a say, since a thief may have named its own authority.
func (s *State) UndoRenewals(isRevoked func(ids.KeyID) bool) {
	for i, a := range s.Authorities {
		//plant:cell-thief-keeps-its-authority cond = false
		if slices.ContainsFunc(a.Vouchers, isRevoked) {
			s.Authorities = slices.Clone(s.Authorities)
			s.Authorities[i] = Authority{Name: a.Name, Certificates: a.Given, ID: a.ID, Members: a.Members}
		}
	}
}

// authorityNamed returns the place of an authority, or -1.
func (s *State) authorityNamed(name string) int {
	return slices.IndexFunc(s.Authorities, func(a Authority) bool { return strings.EqualFold(a.Name, name) })
}

// AuthorityOf returns the certificates that vouch for the cell with an ID, or else a name. Nil stands for this cell's own.
func (s *State) AuthorityOf(id ids.ClusterID, name string) []byte {
	at := slices.IndexFunc(s.Authorities, func(a Authority) bool { return a.ID == id && id != 0 })
	if id == 0 {
		at = s.authorityNamed(name)
	}
	if at < 0 {
		return nil
	}
	return s.Authorities[at].Certificates
}

// Awaits reports whether a name is that of a trusted cell which has not answered yet.
func (s *State) Awaits(name string) bool {
	at := s.authorityNamed(name)
	return at >= 0 && s.Authorities[at].ID == 0
}

// Awaited returns the names of all such cells.
func (s *State) Awaited() (names []string) {
	for _, a := range s.Authorities {
		if a.ID == 0 {
			names = append(names, a.Name)
		}
	}
	return names
}

// HasRoomToTrust reports whether Trust may be called.
func (s *State) HasRoomToTrust(a Authority) bool {
	return len(a.Certificates) <= MaxAuthorityBytes && validAddresses(a.Members) && (len(s.Authorities) < MaxCells || s.authorityNamed(a.Name) >= 0)
}

// Trust records an authority, in place of any other of its name.
func (s *State) Trust(h Host, a Authority) {
	s.begin(h)
	s.Distrust(a.Name, 0)
	if at, found := s.Named(a.Name); found && at != Here && s.Cells[at].Standing == Linked {
		a.ID = s.Cells[at].ID
	}
	s.Authorities = append(s.Authorities, a)
}

// Distrust drops the authorities of a name, and of a cell.
func (s *State) Distrust(name string, id ids.ClusterID) {
	var rest []Authority
	for _, a := range s.Authorities {
		if !strings.EqualFold(a.Name, name) && (id == 0 || a.ID != id) {
			rest = append(rest, a)
		}
	}
	s.Authorities = rest
}

// bindAuthority notes which cell has been added under a name.
func (s *State) bindAuthority(name string, id ids.ClusterID) {
	if at := s.authorityNamed(name); at >= 0 {
		a := s.Authorities[at]
		a.ID = id
		s.Distrust(name, id)
		s.Authorities = append(s.Authorities, a)
	}
}
