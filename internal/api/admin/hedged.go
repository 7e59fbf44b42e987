package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/catalog"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// The pause between two tries at a member grows from retryPause to longestPause, as a fraction of the wait so far. So the
	// commands that gather during an outage do not swamp the members that are left, or those that return.
	retryPause    = 50 * time.Millisecond
	longestPause  = 500 * time.Millisecond
	pausesPerWait = 4
	// longestFollowerPause replaces longestPause at a member that names a leader, since only an election can change its answer.
	longestFollowerPause = 4 * longestPause
	// unreachableAfter is when a call gives up if every address has failed and none has answered as a store member. A
	// mistyped address then costs a few seconds instead of the whole timeout.
	unreachableAfter = 3 * time.Second
	// silentAfter is when a member that is connected has failed, if it does not answer.
	silentAfter = 3 * unreachableAfter
)

// services are the calls of one member.
type services struct {
	tsov1.AdminClient
	tsov1.OracleClient
}

// answer is the result of one call to one member.
type answer[T any] struct {
	from  string
	value T
	err   error

	reached bool // When a hedged call gives up: whether any address had answered as a store member.
}

// hedgedCall makes a call at every member at once, and at any leader that a member names. It returns the first
// success or permanent error, and retries every other failure until ctx ends.
func hedgedCall[T any](ctx context.Context, c Client, call func(context.Context, services) (T, error)) (T, error) {
	a := firstAnswer(ctx, c, call)
	return a.value, a.err
}

// firstAnswer is hedgedCall, and also says who has answered.
func firstAnswer[T any](ctx context.Context, c Client, call func(context.Context, services) (T, error)) answer[T] {
	c, disconnect := c.Connected()
	defer disconnect()
	a := askAll(ctx, c, call)
	if errors.Is(a.err, trust.ErrRejected) && c.Renewed() { // A long call can outlast the key of its connections.
		c.shared = nil
		return firstAnswer(ctx, c, call)
	}
	return a
}

// askAll is firstAnswer on the connections of a Connected client.
func askAll[T any](ctx context.Context, c Client, call func(context.Context, services) (T, error)) answer[T] {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	answers := make(chan answer[T])
	failures := lastErrors{}
	include := func(member string) {
		if _, asked := failures[member]; asked || member == "" {
			return
		}
		conn, err := c.connect(member)
		failures[member] = status.Convert(err)
		if err == nil {
			asking.Go(func() { keepAsking(ctx, c, conn, call, answers) })
			asking.Go(func() { reportSilence(ctx, conn, answers) })
		}
	}
	found := make(chan string)
	for _, member := range c.Members {
		include(member)
		go findMembersBehind(ctx, member, found)
	}
	heard := time.Now() // When an address last answered as a store member, or else when the call began.
	reached := false    // Whether any has.
	var unserved time.Time
	for {
		select {
		case <-ctx.Done():
			return answer[T]{err: failures.explain(failures.orNotServing(ctx.Err())), reached: reached}
		case member := <-found:
			include(member)
		case a := <-answers:
			s := status.Convert(a.err)
			switch {
			case a.err == nil:
				return a
			case isPermanent(s):
				return answer[T]{err: cmp.Or(trust.Rejection(a.err), error(refusal(s.Message())))}
			case s.Code() != codes.DeadlineExceeded: // Such a deadline is ctx's own, and the member noticed it first.
				failures[a.from] = s
				include(notLeader(s).GetLeader())
			}
			if isMembers(s) {
				heard, reached = time.Now(), true
			}
			if err := notServing(s); err != nil {
				unserved = cmp.Or(unserved, heard)
				if time.Since(unserved) > notServingAfter {
					return answer[T]{err: err, reached: true}
				}
			}
			rejection, silent := trust.Rejection(a.err), time.Since(heard) > unreachableAfter
			givesUp := !reached && rejection != nil || silent && (!reached || c.GivesUpInBlackouts)
			if givesUp && failures.noneIsMember() {
				return answer[T]{err: failures.explain(cmp.Or(rejection, ErrUnreachable))}
			}
		}
	}
}

// isMembers reports whether only a store member can have given a failure. Aborted says that another operator's command came between.
func isMembers(s *status.Status) bool {
	return s.Code() == codes.Aborted || notLeader(s) != nil || errors.Is(s.Err(), errUnbacked)
}

// askEach makes a call at each of some members, and returns the results in their order. It gives up on a member that
// has not answered after unreachableAfter.
func askEach[T any](ctx context.Context, c Client, members []string, call func(context.Context, Client) (T, error)) ([]T, []error) {
	ctx, cancel := context.WithTimeout(ctx, unreachableAfter)
	defer cancel()
	var asking sync.WaitGroup
	values, errs := make([]T, len(members)), make([]error, len(members))
	for i := range members {
		one := c
		one.Members = members[i : i+1]
		asking.Go(func() { values[i], errs[i] = call(ctx, one) })
	}
	asking.Wait()
	return values, errs
}

// keepAsking repeats a call at one member until ctx ends, and sends each result to answers.
func keepAsking[T any](ctx context.Context, c Client, conn namingConn, call func(context.Context, services) (T, error), answers chan<- answer[T]) {
	for began := time.Now(); ; {
		value, err := call(ctx, services{tsov1.NewAdminClient(conn), tsov1.NewOracleClient(conn)})
		if s := status.Convert(err); err == nil || isPermanent(s) || notServing(s) != nil {
			err = cmp.Or(c.vet(ctx, conn.member, conn.from, err == nil && (c.clearedOnly || needsSecondMember(value))), err)
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case answers <- answer[T]{from: conn.member, value: value, err: err}:
			dial.Sleep(ctx, max(c.LeastPause, pauseAfter(err, time.Since(began))))
		case <-ctx.Done():
		}
	}
}

// reportSilence sends a failure if a member stops answering. A paused process keeps its connections, so no call to it fails.
// The call itself may rightly take minutes, so this makes the shortest one beside it.
func reportSilence[T any](ctx context.Context, conn namingConn, answers chan<- answer[T]) {
	conn.from = new(peer.Peer) // The call's own is vetted.
	for dial.Sleep(ctx, unreachableAfter) {
		probe, cancel := context.WithTimeout(ctx, silentAfter)
		_, err := tsov1.NewAdminClient(conn).Position(probe, &tsov1.PositionRequest{})
		cancel()
		if status.Code(err) != codes.DeadlineExceeded || !dial.Sleep(ctx, retryPause) { // The deadline may be ctx's own.
			continue
		}
		select {
		case answers <- answer[T]{from: conn.member, err: status.Errorf(codes.Unavailable, "no answer for %v", silentAfter)}:
		case <-ctx.Done():
		}
	}
}

// pauseAfter returns how long to leave a member alone after its answer to a call that has waited for some time.
func pauseAfter(err error, waited time.Duration) time.Duration {
	longest := longestPause
	if notLeader(status.Convert(err)).GetLeader() != "" {
		longest = longestFollowerPause
	}
	return max(retryPause, dial.Jitter(min(waited/pausesPerWait, longest)))
}

// needsSecondMember reports whether a response is too harmful, if false, to be taken on one member's word.
func needsSecondMember(response any) bool {
	switch response.(type) {
	case *tsov1.ChangeResponse, *tsov1.RestoreResponse, *tsov1.BackupResponse, *tsov1.ExchangeResponse, reply:
		return true
	}
	return false
}

// isPermanent reports whether a status is that of a call which would fail again.
func isPermanent(s *status.Status) bool {
	return slices.Contains([]codes.Code{codes.FailedPrecondition, codes.InvalidArgument, codes.ResourceExhausted, codes.PermissionDenied}, s.Code())
}

// notLeader returns the NotLeader detail of a status, or nil if the status has none.
func notLeader(s *status.Status) *tsov1.NotLeader {
	for _, detail := range s.Details() {
		if hint, ok := detail.(*tsov1.NotLeader); ok {
			return hint
		}
	}
	return nil
}

// ErrRefused is wrapped by the error of a call that would fail again.
var ErrRefused = errors.New("the store has refused")

// refusal is an ErrRefused, in the words that a person is shown.
type refusal string

func refuse(format string, args ...any) error { return refusal(fmt.Sprintf(format, args...)) }

func (r refusal) Error() string { return string(r) }
func (refusal) Unwrap() error   { return ErrRefused }

// Refusal returns an ErrRefused that reads as some words.
func Refusal(words string) error { return refusal(words) }

// ErrMoved is matched by the refusal of a command on a tenant that has gone to another cell.
var ErrMoved = errors.New("the tenant has moved to another cell")

func (r refusal) Is(target error) bool {
	return target == ErrMoved && strings.Contains(string(r), catalog.MovedProblem)
}

// ErrUnreachable means that the call failed at every address, and that for some seconds none has answered as a store member.
var ErrUnreachable = errors.New("no store member can be reached")

// lastErrors holds each member's latest error, or nil for a member that has not answered yet.
type lastErrors map[string]*status.Status

// noneIsMember reports whether every address has failed, and none in its latest answer as a store member does.
func (e lastErrors) noneIsMember() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(e)), func(s *status.Status) bool { return s == nil || isMembers(s) })
}

// orNotServing makes cause match ErrNotServing too, if that is a member's latest answer.
func (e lastErrors) orNotServing(cause error) error {
	for _, s := range e {
		if notServing(s) != nil {
			return fmt.Errorf("%w: %w", ErrNotServing, cause)
		}
	}
	return cause
}

// explain wraps cause, and appends a line with each member's latest error.
func (e lastErrors) explain(cause error) error {
	var lines strings.Builder
	for _, member := range slices.Sorted(maps.Keys(e)) {
		said := e[member].Message()
		switch {
		case e[member] == nil:
			said = "no answer yet"
		case e[member].Code() == codes.Unimplemented:
			said = "not a store member"
		case strings.HasPrefix(said, "connection error"): // gRPC nests the reason in several layers.
			said = strings.TrimSuffix(said[strings.LastIndex(said, ": ")+2:], `"`)
		}
		fmt.Fprintf(&lines, "\n  %s: %s", member, said)
	}
	return fmt.Errorf("%w%s", cause, lines.String())
}
