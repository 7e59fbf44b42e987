package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	retryPause = 50 * time.Millisecond
	// absencePatience spares the whole timeout when every address turns us away, as a mistyped one would.
	absencePatience = 3 * time.Second
)

// answer is what came of one call to one member.
type answer[T any] struct {
	from  string
	value T
	err   error
}

// canvass makes a call at every member, and at any leader that they name, until one settles it.
func canvass[T any](ctx context.Context, c Client, call func(context.Context, tsov1.AdminClient) (T, error)) (none T, _ error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	answers, doubts := make(chan answer[T]), doubts{}
	include := func(member string) {
		if _, asked := doubts[member]; !asked && member != "" {
			doubts[member] = nil
			asking.Go(func() { keepAsking(ctx, c.Credentials, member, call, answers) })
		}
	}
	for _, member := range c.Members {
		include(member)
	}
	for began, reached := time.Now(), false; ; {
		select {
		case <-ctx.Done():
			return none, doubts.explain(ctx.Err())
		case a := <-answers:
			switch s := status.Convert(a.err); s.Code() {
			case codes.OK:
				return a.value, nil
			case codes.FailedPrecondition, codes.InvalidArgument, codes.ResourceExhausted, codes.PermissionDenied:
				return none, errors.New(s.Message())
			case codes.DeadlineExceeded: // Ours, which the member noticed first.
			default:
				doubts[a.from] = s
				if elsewhere := notLeader(s); elsewhere != nil {
					reached = true
					include(elsewhere.Leader)
				}
			}
			if !reached && time.Since(began) > absencePatience && doubts.unanimous() {
				return none, doubts.explain(ErrAbsent)
			}
		}
	}
}

func keepAsking[T any](ctx context.Context, own *trust.Credentials, member string, call func(context.Context, tsov1.AdminClient) (T, error), answers chan<- answer[T]) {
	a := answer[T]{from: member}
	conn, err := stream.Connect(member, own, trust.Store)
	if a.err = err; err == nil {
		defer conn.Close()
	}
	for {
		if conn != nil {
			a.value, a.err = call(ctx, tsov1.NewAdminClient(conn))
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case answers <- a:
		case <-ctx.Done():
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
	}
}

func notLeader(s *status.Status) *tsov1.NotLeader {
	for _, detail := range s.Details() {
		if elsewhere, ok := detail.(*tsov1.NotLeader); ok {
			return elsewhere
		}
	}
	return nil
}

// ErrAbsent says that every address turned the client away.
var ErrAbsent = errors.New("no store member can be reached")

// doubts holds each member's last answer, or nil while it has given none.
type doubts map[string]*status.Status

func (d doubts) unanimous() bool { return !slices.Contains(slices.Collect(maps.Values(d)), nil) }

// explain adds to cause what each member said.
func (d doubts) explain(cause error) error {
	var lines strings.Builder
	for _, member := range slices.Sorted(maps.Keys(d)) {
		said := d[member].Message()
		switch {
		case d[member] == nil:
			said = "no answer yet"
		case d[member].Code() == codes.Unimplemented:
			said = "not a store member"
		case strings.HasPrefix(said, "connection error"): // gRPC nests the reason in several layers.
			said = strings.TrimSuffix(said[strings.LastIndex(said, ": ")+2:], `"`)
		}
		fmt.Fprintf(&lines, "\n  %s: %s", member, said)
	}
	return fmt.Errorf("%w%s", cause, lines.String())
}
