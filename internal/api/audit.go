package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// denialInterval is the least time between two records of denied calls. Anyone can make such a call, and each record
// costs a line of the log and a write to every member's disk.
const denialInterval = 10 * time.Second

const (
	// noteLimit is how long a backup waits for its record to be saved. It must work even if the store's disks are full.
	noteLimit = 2 * time.Second
	notePause = 5 * time.Millisecond
)

// commandID returns the ID that a caller gave its command, or else a new one, since the ID ties a command to its event.
func commandID(given uint64) uint64 { return cmp.Or(given, entropy.Uint64()|1) }

// eventFor returns an event that names the caller.
func eventFor(ctx context.Context, what string) *catalog.Event {
	who := peerOfCall(ctx)
	e := &catalog.Event{What: what, By: who.String(), Key: who.Key, From: who.conn.RemoteAddr().String()}
	if who.Role == trust.Unchecked.Role {
		e.By = "operator (no TLS)"
	}
	return e
}

// note records a command that has no log entry of its own, now that it has ended. A member that is not the leader
// records nothing, because the operator's client also sends the command to the leader.
//
// The result is the error to answer with. That is err, unless the command succeeded and this member stopped leading
// before the record was committed. The operator's client then repeats the command at the next leader.
func (s *adminService) note(ctx context.Context, what string, err error) error {
	if _, notLeader := errors.AsType[*store.NotLeaderError](err); notLeader {
		return err
	}
	e := eventFor(ctx, what)
	e.ID, e.Result = commandID(0), catalog.Done
	if ctx.Err() != nil {
		e.Result, e.Reason = catalog.Started, "the operator stopped waiting"
	} else if err != nil {
		e.Result, e.Reason = catalog.Refused, status.Convert(err).Message()
	}
	s.store.Note(*e)
	if err != nil {
		return err
	}
	return s.awaitEvent(ctx, e.ID)
}

// noteBackup is note, except that the backup succeeds though its record is not saved within noteLimit.
func (s *adminService) noteBackup(ctx context.Context, err error) error {
	ctx, cancel := context.WithTimeout(ctx, noteLimit)
	defer cancel()
	noted := s.note(ctx, "backup sent to the caller", err) // Only the caller knows whether it is saved.
	if errors.Is(noted, context.DeadlineExceeded) {
		return err
	}
	return noted
}

// awaitEvent waits until the history has the event of a command.
func (s *adminService) awaitEvent(ctx context.Context, id uint64) error {
	for recorded := false; ; {
		err := s.store.Read(func(c *catalog.Catalog) *catalog.Error {
			recorded = slices.ContainsFunc(c.History.ByKind[catalog.CommandEvent], func(e *catalog.Event) bool { return e.ID == id })
			return nil
		})
		if err != nil || recorded {
			return err
		}
		if !dial.Sleep(ctx, notePause) {
			return ctx.Err()
		}
	}
}

// describe words a request much as an operator would type it: "move tenants 1,7 --to 2". It works from the request's
// descriptor, so a new command needs no code here. The request must hold an operation.
func describe(p *tsov1.ChangeRequest) string {
	request := p.ProtoReflect()
	chosen := request.WhichOneof(request.Descriptor().Oneofs().ByName("operation"))
	words := strings.Split(string(chosen.Name()), "_")
	operation, hasObject := request.Get(chosen).Message(), len(words) > 1
	fields := operation.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if !operation.Has(field) {
			continue
		}
		if i > 0 || !hasObject {
			words = append(words, "--"+strings.ReplaceAll(string(field.Name()), "_", "-"))
		}
		if value := operation.Get(field); field.IsList() {
			words = append(words, describeList(value.List()))
		} else if field.Kind() != protoreflect.BoolKind && field.Kind() != protoreflect.BytesKind {
			words = append(words, value.String())
		}
	}
	return strings.Join(words, " ")
}

// describeList names the start of a list. The member's log has all of it.
func describeList(list protoreflect.List) string {
	var named []string
	for i := range min(list.Len(), report.MaxRows) {
		named = append(named, list.Get(i).String())
	}
	if rest := list.Len() - len(named); rest > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(named, ","), rest)
	}
	return strings.Join(named, ",")
}

// denials records calls to the Admin service by those who may not make them.
type denials struct {
	store   Store // Nil on a timestamp server.
	cluster func() ids.ClusterID
	log     *slog.Logger

	mu       sync.Mutex
	recorded clock.Instant
	omitted  int // Denied calls since the last record.
}

// guard is guardGRPC, and also records what that denies.
func (d *denials) guard(ctx context.Context, call *tap.Info) (context.Context, error) {
	allowed, err := guardGRPC(ctx, call, d.cluster)
	method, toAdmin := strings.CutPrefix(call.FullMethodName, "/"+tsov1.Admin_ServiceDesc.ServiceName+"/")
	if d.store != nil && status.Code(err) == codes.PermissionDenied && toAdmin && access[call.FullMethodName] != 0 {
		d.record(ctx, method)
	}
	return allowed, err
}

func (d *denials) record(ctx context.Context, method string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.recorded.TryReset(denialInterval, clock.Now()) {
		d.omitted++
		return
	}
	e := eventFor(ctx, "call "+method)
	e.Kind, e.Result, e.Reason = catalog.DeniedEvent, catalog.Refused, "the caller's role does not allow it"
	if d.omitted > 0 {
		e.Reason += fmt.Sprintf("; %d denied calls before this one are not listed", d.omitted)
	}
	d.log.Warn("denied an operator's call", "call", method, "by", e.By, "from", e.From, "not_logged", d.omitted)
	d.omitted = 0
	go d.store.Note(*e) // A guard must not wait for the core's lock.
}
