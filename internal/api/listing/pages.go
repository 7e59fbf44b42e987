package listing

import (
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// The size of a page. One takes a member about a tenth of a millisecond to make, and fits in a call's flow-control window.
const (
	pageBytes   = 64 << 10
	pageTenants = 6 << 10
)

var errMalformed = errors.New("the member's pages do not make a whole status")

// Send cuts a status into pages.
func Send(status report.Status, withTenants bool, send func(*tsov1.ListResponse) error) error {
	groups := status.Groups
	status.Groups = report.List(groups, report.Group.WithoutTenants)
	text, err := json.Marshal(status)
	if err != nil {
		return err
	}
	for piece := range slices.Chunk(text, pageBytes) {
		if err := send(&tsov1.ListResponse{Json: piece}); err != nil {
			return err
		}
	}
	if !withTenants {
		return nil
	}
	page := make([]uint64, 0, pageTenants)
	for i := range groups {
		tenants := groups[i].List()
		for at := range tenants.Len() {
			if len(page) == pageTenants {
				if err := send(&tsov1.ListResponse{Tenants: page}); err != nil {
					return err
				}
				page = page[:0] // gRPC has encoded it.
			}
			page = append(page, uint64(tenants.At(at)))
		}
	}
	return send(&tsov1.ListResponse{Tenants: page})
}

// Receive is the inverse of Send. It takes every page before it returns, so a reader prints nothing of a listing that is cut off,
// and can ask for another. Pages of two moments could not be joined: a tenant that moved in between would be in both, or in neither.
func Receive(withTenants bool, receive func() (*tsov1.ListResponse, error)) (*Listing, error) {
	var text []byte
	page, err := receive()
	for ; err == nil && len(page.Tenants) == 0; page, err = receive() {
		text = append(text, page.Json...)
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	kept := &spool{runs: map[ids.GroupID]run{}}
	l := &Listing{tenants: kept}
	if err := json.Unmarshal(text, &l.Status); err != nil {
		return nil, err
	}
	if !withTenants {
		return l, nil
	}
	if err := l.fill(kept, page.GetTenants(), receive); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// fill spools the tenants of every group. The first of them are pending, and the rest are still to be received.
func (l *Listing) fill(kept *spool, pending []uint64, receive func() (*tsov1.ListResponse, error)) error {
	for _, g := range l.Groups {
		for lacking := g.Size(); lacking > 0; {
			for len(pending) == 0 {
				page, err := receive()
				if err == io.EOF {
					return errMalformed
				} else if err != nil {
					return err
				}
				pending = page.Tenants
			}
			some := pending[:min(lacking, len(pending))]
			kept.add(g.ID, some)
			l.Highest, lacking, pending = max(l.Highest, ids.TenantID(some[len(some)-1])), lacking-len(some), pending[len(some):]
		}
	}
	return nil
}
