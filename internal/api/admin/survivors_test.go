package admin_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// restored is a member of a cluster that was restored in place of another.
type restored struct {
	overrulable
	replaces ids.ClusterID
}

func (m *restored) Status() report.Status {
	return report.Status{Store: report.Store{Cluster: m.cluster.Hex(), Ancestry: []string{m.replaces.Hex()}}}
}

// firstLook returns what holds a restore of cluster 1, whose members were at some addresses.
func firstLook(ctx context.Context, lookout *admin.Lookout, peers ...string) error {
	return watchAt(ctx, lookout, peers...).Clear(ctx, nothing)
}

func watchAt(ctx context.Context, lookout *admin.Lookout, peers ...string) *admin.Watch {
	return lookout.Watch(ctx, &catalog.Backup{Cluster: 1, Peers: convert.Strings[ids.Address](peers)})
}

func nothing() error { return nil }

func runsOnlyAt(err error, address string) bool {
	return errors.Is(err, admin.ErrRefused) && strings.Contains(err.Error(), "still running, at "+address+";")
}

func TestRestoreFindsAnotherClusterThatHasTakenTheOldOnesPlace(t *testing.T) {
	t.Parallel()
	serve := func(cluster, replaces ids.ClusterID) string {
		address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: &restored{overrulable{cluster: cluster}, replaces}})
		return address
	}
	own, ownUnlisted, rival, unrelated := serve(2, 1), serve(2, 1), serve(3, 1), serve(4, 9)
	if err := firstLook(t.Context(), &admin.Lookout{Client: client(own)}, ownUnlisted, rival, unrelated); !runsOnlyAt(err, rival) {
		t.Errorf("the look gave %v; want %s", err, rival)
	}
}

func TestRestoreFindsAnOldMemberWithoutWaitingForASilentOne(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second) // Less than it takes to give up on the silent one.
	defer cancel()
	old := newMember(t).address
	if err := firstLook(ctx, &admin.Lookout{Client: client()}, paused(t), old); !runsOnlyAt(err, old) || ctx.Err() != nil {
		t.Errorf("the look gave %v, and its context's error is %v; want %s at once", err, ctx.Err(), old)
	}
}

func TestNothingHoldsARestoreWhereNoMemberRuns(t *testing.T) {
	t.Parallel()
	server, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle()})
	unformed, empty := &stranger{cluster: 0}, &stranger{cluster: 7, status: report.Status{Store: report.Store{Leader: "a", Reporter: "a"}}}
	if err := firstLook(t.Context(), &admin.Lookout{Client: client()}, dead, server, unformed.serve(t, apitest.AnyPort), empty.serve(t, apitest.AnyPort)); err != nil {
		t.Error(err)
	}
}

// stranger is a member of another cluster, one of whose calls may go wrong.
type stranger struct {
	tsov1.UnimplementedAdminServer
	cluster ids.ClusterID
	status  report.Status

	faulty string // The name of a call.
	fault  func(context.Context) error
	met    atomic.Bool // The fault has been.
	stop   func()
}

// ofOldRelease returns a member of an unrelated cluster, which only a backup can show to be so.
func ofOldRelease(faulty string, fault func(context.Context) error) *stranger {
	return &stranger{cluster: 7, status: report.Status{Groups: make([]report.Group, 1)}, faulty: faulty, fault: fault}
}

func (s *stranger) serve(t *testing.T, address string) string {
	listener := assert.Must(net.Listen("tcp", address))
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if path.Base(call.FullMethod) == s.faulty {
			s.met.Store(true)
			if err := s.fault(ctx); err != errNone {
				return &emptypb.Empty{}, err
			}
		}
		return handle(ctx, request)
	}))
	tsov1.RegisterAdminServer(server, s)
	go server.Serve(listener)
	s.stop = func() {
		server.Stop()
		listener.Close() // Stop leaves it open if Serve has yet to begin, and the kernel would go on taking connections.
	}
	t.Cleanup(s.stop)
	return listener.Addr().String()
}

func (s *stranger) Position(ctx context.Context, _ *tsov1.PositionRequest) (*tsov1.PositionResponse, error) {
	return &tsov1.PositionResponse{}, grpc.SetTrailer(ctx, metadata.Pairs(admin.ClusterKey, s.cluster.Hex()))
}

func (s *stranger) Status(context.Context, *tsov1.StatusRequest) (*tsov1.StatusResponse, error) {
	status := s.status
	status.Store.Cluster = s.cluster.Hex()
	return &tsov1.StatusResponse{Json: string(assert.Must(json.Marshal(status)))}, nil
}

func (s *stranger) Backup(context.Context, *tsov1.BackupRequest) (*tsov1.BackupResponse, error) {
	return &tsov1.BackupResponse{File: backup.Encode(&catalog.Backup{Cluster: s.cluster})}, nil
}

// errNone lets a call through after all.
var errNone = errors.New("no fault")

func hang(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

// isHeld demands that a watch gives no go-ahead, and says where and what to do.
func isHeld(t *testing.T, w *admin.Watch, address string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := w.Clear(ctx, nothing); err == nil || !strings.Contains(err.Error(), "--gone "+address) {
		t.Errorf("the gate gave %v", err)
	}
}

func TestEveryFaultOfEveryCallOfALookHoldsTheRestore(t *testing.T) {
	t.Parallel()
	faults := map[string]func(context.Context) error{"no answer": hang, "an empty answer": func(context.Context) error { return nil }}
	for code := codes.Canceled; code <= codes.Unauthenticated; code++ {
		faults[code.String()] = func(context.Context) error { return status.Error(code, "no") }
	}
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, call := range []string{"Position", "Status", "Backup"} {
		for name, fault := range faults {
			cases.Go(func() {
				t.Run(call+" with "+name, func(t *testing.T) {
					address := ofOldRelease(call, fault).serve(t, apitest.AnyPort)
					isHeld(t, watchAt(t.Context(), &admin.Lookout{Client: client(dead), Overrule: true}, address), address)
				})
			})
		}
	}
}

func TestMemberThatMayLagBehindARestoreHoldsAnother(t *testing.T) {
	t.Parallel()
	for _, leader := range []ids.Address{"", dead} {
		address := (&stranger{cluster: 7, status: report.Status{Store: report.Store{Leader: leader}}}).serve(t, apitest.AnyPort)
		isHeld(t, watchAt(t.Context(), &admin.Lookout{Client: client(dead)}, address), address)
	}
}

// The member starts after the first look, and is gone again by the end of the wait. It may have served in between.
func TestWhatVanishesUnexplainedHoldsTheRestore(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"Position", "Backup"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			placeholder := &stranger{}
			address := placeholder.serve(t, apitest.AnyPort)
			placeholder.stop()
			w := watchAt(t.Context(), &admin.Lookout{Client: client(dead)}, address)
			assert.NoError(w.Clear(t.Context(), nothing))
			late := ofOldRelease(call, hang)
			late.serve(t, address)
			for !late.met.Load() {
				time.Sleep(time.Millisecond)
			}
			late.stop()
			isHeld(t, w, address)
			placeholder.serve(t, address)
			isHeld(t, w, address)
		})
	}
}

func TestHeldRestoreGoesAheadOnceTheLookDecides(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	flaky := ofOldRelease("Status", func(context.Context) error {
		if calls.Add(1) < 3 {
			return status.Error(codes.Unavailable, "not yet")
		}
		return errNone
	})
	own := newLeader(t).address
	if err := firstLook(t.Context(), &admin.Lookout{Client: client(own)}, flaky.serve(t, apitest.AnyPort)); err != nil || calls.Load() < 3 {
		t.Errorf("after %d calls, the look gave %v", calls.Load(), err)
	}
}

func TestOperatorCanVouchOnlyForWhatALookCannotTell(t *testing.T) {
	t.Parallel()
	mute, old := paused(t), newMember(t).address
	lookout := &admin.Lookout{Client: client(), Gone: []ids.Address{ids.Address(mute), ids.Address(old)}}
	if err := firstLook(t.Context(), lookout, mute); err != nil {
		t.Error(err)
	}
	if err := firstLook(t.Context(), lookout, mute, old); !runsOnlyAt(err, old) {
		t.Errorf("the look gave %v; want %s", err, old)
	}
}
