package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/notice"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (s *adminService) Backup(ctx context.Context, _ *tsov1.BackupRequest) (*tsov1.BackupResponse, error) {
	var b *catalog.Backup
	err := s.store.Read(func(c *catalog.Catalog) (refusal *catalog.Error) {
		if len(c.Groups) == 0 { // The backup of a store that withholds its tenants has them all.
			return c.CheckServes()
		}
		b, refusal = c.Backup()
		return refusal
	})
	if _, unconfirmed := errors.AsType[*store.NotLeaderError](err); unconfirmed {
		b, err = s.store.BackupOfLog()
		_ = s.noteBackup(ctx, err) // The event may be stuck behind a command, and the backup matters more.
	} else {
		err = s.noteBackup(ctx, err)
	}
	if err != nil {
		return nil, adminError(err)
	}
	s.log.Info("operator took a backup", "by", identityOf(ctx))
	return &tsov1.BackupResponse{File: backup.Encode(b)}, nil
}

// upload is a backup file as it has arrived, with what its caller has said of it.
type upload struct {
	pieces        [][]byte
	advancedTo    stamp.Timestamp
	clocksAhead   bool
	waited        time.Duration
	awaitsGoAhead bool
}

func (u *upload) file() []byte {
	size := 0
	for _, piece := range u.pieces {
		size += len(piece)
	}
	file := codec.Buffer(size)
	for _, piece := range u.pieces {
		file = append(file, piece...)
	}
	return file
}

// receiveFile reads the parts of a backup file.
func (s *adminService) receiveFile(stream tsov1.Admin_RestoreServer) (u upload, _ error) {
	for size := 0; !u.awaitsGoAhead; {
		p, err := stream.Recv()
		if err == io.EOF {
			break
		} else if err != nil {
			return u, err
		}
		if size < longBackupBytes && size+len(p.Part) >= longBackupBytes {
			if err := s.refuseUnlessLeading(stream.Context()); err != nil {
				return u, adminError(err)
			}
		}
		u.pieces, size, u.advancedTo = append(u.pieces, p.Part), size+len(p.Part), max(u.advancedTo, stamp.Timestamp(p.AdvancedTo))
		u.clocksAhead, u.awaitsGoAhead = u.clocksAhead || p.OldClocksAhead, p.AwaitsGoAhead
		u.waited = max(u.waited, time.Duration(min(p.WaitedMs, uint64(restoreWait.Milliseconds())))*time.Millisecond)
		if size > backup.MaxBytes {
			return u, status.Error(codes.InvalidArgument, "the file is larger than any backup")
		}
	}
	return u, nil
}

// errNoGoAhead refuses a restore that could take effect long after its caller has gone, or has found the old cluster running.
var errNoGoAhead = status.Error(codes.FailedPrecondition,
	"nothing was restored: a restore needs a go-ahead; use the command of release 0.4.0 or later, or in gRPC set awaits_go_ahead")

// Restore reads a backup file, which arrives in parts, and restores it.
func (s *adminService) Restore(stream tsov1.Admin_RestoreServer) error {
	ctx := stream.Context()
	u, err := s.receiveFile(stream)
	if err != nil {
		return err
	}
	if !u.awaitsGoAhead {
		return errNoGoAhead
	}
	if err := checkCluster(ctx, s.store); err != nil { // Only now, since the store may have formed while the file arrived.
		return err
	}
	file := u.file()
	b, err := backup.Decode(file)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if refusal := b.Check(); refusal != nil && b.Version <= version.Newest { // The catalog says that a later one is later.
		return adminError(refusal)
	}
	if refusal := b.CheckCoversClocks(u.advancedTo); refusal != nil && u.clocksAhead {
		return adminError(refusal)
	}
	if s.credentials != nil { // This member may know of keys that were revoked after the backup was taken.
		b.RevokedKeys = append(b.RevokedKeys, s.credentials.Revoked.List()...)
	}
	event := eventFor(ctx, fmt.Sprintf("restore a backup of cluster %016x", b.Cluster))
	op := catalog.Operation{Kind: catalog.Restore, Backup: b, To: u.advancedTo, Force: u.clocksAhead, ID: commandID(0), Event: event}
	ops := op.InParts(backup.Digest(file))
	for _, part := range ops[:len(ops)-1] {
		if _, err := s.store.Submit(ctx, part); err != nil {
			return adminError(err)
		}
	}
	if err := s.finishRestore(stream, ops[len(ops)-1], u); errors.Is(err, store.ErrGoAheadExpired) {
		return status.Error(codes.Unavailable, err.Error())
	} else if err != nil {
		return adminError(err)
	}
	notice.Log(s.log, "restored from a backup", "by", identityOf(ctx), "of_cluster", b.Cluster, "taken", b.Time.Time(), "advanced_to", u.advancedTo)
	return stream.SendAndClose(&tsov1.RestoreResponse{})
}

// longBackupBytes is how much of a file a member takes before it checks that it leads. The operator sends the file to every member,
// and again to each that does not.
const longBackupBytes = 4 << 20

// refuseUnlessLeading submits an operation that changes nothing. Any other refusal of it is left for the restore itself to meet.
func (s *adminService) refuseUnlessLeading(ctx context.Context) error {
	_, err := s.store.Submit(ctx, catalog.Operation{Kind: catalog.Stage})
	if _, notLeader := errors.AsType[*store.NotLeaderError](err); notLeader {
		return err
	}
	return nil
}

const restoreWait = admin.RestoreWait

// This does not compile if restoreWait is too short, since a timestamp cannot be negative.
const _ = stamp.Timestamp((restoreWait-restoreWait/20)/time.Millisecond)*stamp.Millisecond - catalog.RestoreWait

// finishRestore submits a restore whose parts are staged, after its wait and its go-ahead.
func (s *adminService) finishRestore(stream tsov1.Admin_RestoreServer, op catalog.Operation, u upload) (err error) {
	ctx := stream.Context()
	if len(op.Backup.Peers) > 0 { // A drill has no wait, so this would carry it out.
		_, err = s.store.Submit(ctx, op)
		if !errors.Is(err, store.ErrRestoreMustWait) {
			return err // A refusal, or a repeat.
		}
		s.log.Info("a restore is waiting for the clock to pass the old cluster's timestamps", "for", restoreWait-u.waited)
		if !dial.Sleep(ctx, restoreWait-u.waited) {
			return ctx.Err()
		}
		op.Waited = stamp.Span(restoreWait - restoreWait/20)
	}
	op.GoAheadAsked = clock.Now()
	op.GoAheadUntil, err = s.awaitGoAhead(stream)
	if err != nil {
		return err
	}
	_, err = s.store.Submit(ctx, op)
	return err
}

// awaitGoAhead tells the caller that only its word is missing, and returns when that word expires. It first sees an entry
// commit, so that a restore is not left in the log of a store that is known to be stuck.
func (s *adminService) awaitGoAhead(stream tsov1.Admin_RestoreServer) (clock.Instant, error) {
	if err := s.refuseUnlessLeading(stream.Context()); err != nil {
		return 0, err
	}
	if err := stream.SendHeader(metadata.MD{}); err != nil {
		return 0, err
	}
	word, err := stream.Recv()
	if err != nil || word.GoAheadUntilNs == 0 {
		return 0, store.ErrGoAheadExpired
	}
	return clock.Instant(word.GoAheadUntilNs), nil
}
