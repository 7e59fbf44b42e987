package api

import (
	"context"
	"net"
	"time"

	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/version"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// RefusesUnwrapped returns Config.RefusesUnwrapped for a process that has the cluster's version at hand.
func RefusesUnwrapped(current func() version.Cluster) func(context.Context) (bool, error) {
	return func(context.Context) (bool, error) { return current() >= version.WrappedPD, nil }
}

func newUnwrapped(c Config) *pd.Unwrapped {
	if c.RefusesUnwrapped == nil {
		return nil
	}
	return &pd.Unwrapped{Admitted: c.AdmitUnwrapped, Refused: c.RefusesUnwrapped, Caller: callerName}
}

// callerName gives a caller's machine and, under TLS, its certificate's name.
func callerName(ctx context.Context) string {
	who := peerOfCall(ctx)
	host, _, _ := net.SplitHostPort(who.conn.RemoteAddr().String())
	if who.Role == trust.Unchecked.Role {
		return host
	}
	return host + " (" + who.Identity.String() + ")"
}

func (s *adminService) UnwrappedCallers(ctx context.Context, req *tsov1.UnwrappedCallersRequest) (*tsov1.UnwrappedCallersResponse, error) {
	response := new(tsov1.UnwrappedCallersResponse)
	if s.unwrapped == nil {
		return response, nil
	}
	if req.BehindCaller {
		s.unwrapped.Note("the agent on "+callerName(ctx), time.Now())
	}
	if peerOfCall(ctx).Role.In(trust.Operator) {
		response.Callers = s.unwrapped.Callers(time.Now())
	}
	var err error
	response.Refused, err = s.unwrapped.Refused(ctx)
	return response, err
}
