package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/listing"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/report"
)

// ErrNotServing means that the store's leader does not know the tenants yet, so that the call may succeed later. A member's refusal
// begins with the same words.
var ErrNotServing = errors.New("the store cannot answer yet")

// notServingAfter is when a call gives up with ErrNotServing. That outlasts a tenant's arrival from another cell. An init or a
// restore may be waiting for the very operator who has called.
const notServingAfter = unreachableAfter

// notServing returns the error that a member's refusal stands for, if that is ErrNotServing.
func notServing(s *status.Status) error {
	why, is := strings.CutPrefix(s.Message(), ErrNotServing.Error())
	if !is || s.Code() != codes.Unavailable {
		return nil
	}
	return fmt.Errorf("%w%s", ErrNotServing, why)
}

// ListKnown is List for a caller that will take the groups' tenants for all that there are.
func (c Client) ListKnown(ctx context.Context, of report.Subject, withTenants bool) (*listing.Listing, error) {
	for began := time.Now(); ; {
		l, err := c.List(ctx, of, withTenants)
		if err != nil || l.WhyNotServing() == "" || l.Unconfirmed && !l.Withholding { // Its caller is told that it may lack anything.
			return l, err
		}
		err = errors.Join(fmt.Errorf("%w: %s", ErrNotServing, l.WhyNotServing()), l.Close())
		if time.Since(began) > notServingAfter || !dial.Sleep(ctx, longestPause) {
			return nil, errors.Join(err, ctx.Err())
		}
	}
}
