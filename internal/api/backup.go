package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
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

// Restore reads a backup file, which arrives in parts, and restores it.
func (s *adminService) Restore(stream tsov1.Admin_RestoreServer) error {
	ctx := stream.Context()
	var pieces [][]byte
	var size int
	var advancedTo stamp.Timestamp
	var clocksAhead bool
	var waited time.Duration
	for p, err := stream.Recv(); err != io.EOF; p, err = stream.Recv() {
		if err != nil {
			return err
		}
		if size < longBackupBytes && size+len(p.Part) >= longBackupBytes {
			if err := s.refuseUnlessLeading(ctx); err != nil {
				return adminError(err)
			}
		}
		pieces, size, advancedTo = append(pieces, p.Part), size+len(p.Part), max(advancedTo, stamp.Timestamp(p.AdvancedTo))
		clocksAhead = clocksAhead || p.OldClocksAhead
		waited = max(waited, time.Duration(min(p.WaitedMs, uint64(restoreWait.Milliseconds())))*time.Millisecond)
		if size > backup.MaxBytes {
			return status.Error(codes.InvalidArgument, "the file is larger than any backup")
		}
	}
	if err := checkCluster(ctx, s.store); err != nil { // Only now, since the store may have formed while the file arrived.
		return err
	}
	// The file is copied a piece at a time. Go cannot interrupt one long copy, so a collection would stop the whole member until its end.
	file := bytes.Join(pieces, nil)
	b, err := backup.Decode(file)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if refusal := b.Check(); refusal != nil && b.Version <= version.Newest { // The catalog says that a later one is later.
		return adminError(refusal)
	}
	if refusal := b.CheckCoversClocks(advancedTo); refusal != nil && clocksAhead {
		return adminError(refusal)
	}
	if s.credentials != nil { // This member may know of keys that were revoked after the backup was taken.
		b.RevokedKeys = append(b.RevokedKeys, s.credentials.Revoked.List()...)
	}
	event := eventFor(ctx, fmt.Sprintf("restore a backup of cluster %016x", b.Cluster))
	op := catalog.Operation{Kind: catalog.Restore, Backup: b, To: advancedTo, Force: clocksAhead, ID: commandID(0), Event: event}
	ops := op.InParts(backup.Digest(file))
	for _, part := range ops[:len(ops)-1] {
		if _, err := s.store.Submit(ctx, part); err != nil {
			return adminError(err)
		}
	}
	if err := s.submitRestore(ctx, ops[len(ops)-1], restoreWait-waited); err != nil {
		return adminError(err)
	}
	notice.Log(s.log, "restored from a backup", "by", identityOf(ctx), "of_cluster", b.Cluster, "taken", b.Time.Time(), "advanced_to", advancedTo)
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

// submitRestore submits a restore, after the rest of restoreWait if the store asks for a wait.
func (s *adminService) submitRestore(ctx context.Context, op catalog.Operation, rest time.Duration) error {
	_, err := s.store.Submit(ctx, op)
	if !errors.Is(err, store.ErrRestoreMustWait) {
		return err
	}
	s.log.Info("a restore is waiting for the clock to pass the old cluster's timestamps", "for", rest)
	if !dial.Sleep(ctx, rest) {
		return ctx.Err()
	}
	if deadline, has := ctx.Deadline(); has && time.Now().After(deadline) { // After a pause, either timer may fire first.
		return context.DeadlineExceeded
	}
	op.Waited = stamp.Span(restoreWait - restoreWait/20)
	_, err = s.store.Submit(ctx, op)
	return err
}
