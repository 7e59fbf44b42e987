package api

import (
	"context"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (s *adminService) Backup(ctx context.Context, _ *tsov1.BackupRequest) (*tsov1.BackupResponse, error) {
	var b *catalog.Backup
	err := s.store.Read(func(c *catalog.Catalog) (refusal *catalog.Error) {
		b, refusal = c.Backup()
		return refusal
	})
	s.note(ctx, "backup", err)
	if err != nil {
		return nil, adminError(err)
	}
	s.log.Info("operator took a backup", "by", identityOf(ctx))
	return &tsov1.BackupResponse{File: backup.Encode(b)}, nil
}

func (s *adminService) Restore(stream tsov1.Admin_RestoreServer) error {
	op, err := receiveRestore(stream)
	if err != nil {
		return err
	}
	if s.credentials != nil { // This member may know of keys that were revoked after the backup was taken.
		op.Backup.RevokedKeys = append(op.Backup.RevokedKeys, s.credentials.Revoked.List()...)
	}
	op.ID, op.Event = commandID(0), eventFor(stream.Context(), fmt.Sprintf("restore a backup of cluster %016x", op.Backup.Cluster))
	if _, err := s.store.Submit(stream.Context(), op); err != nil {
		return adminError(err)
	}
	s.log.Warn("restored from a backup", "by", identityOf(stream.Context()),
		"of_cluster", op.Backup.Cluster, "taken", op.Backup.Time.Time(), "advanced_to", op.To)
	return stream.SendAndClose(&tsov1.RestoreResponse{})
}

// receiveRestore reads a backup file, which arrives in parts, and returns the operation that restores the backup.
func receiveRestore(stream tsov1.Admin_RestoreServer) (op catalog.Operation, err error) {
	op.Kind = catalog.Restore
	var file []byte
	for p, err := stream.Recv(); err != io.EOF; p, err = stream.Recv() {
		if err != nil {
			return op, err
		}
		file = append(file, p.Part...)
		op.To = max(op.To, stamp.Timestamp(p.AdvancedTo))
		if len(file) > backup.MaxBytes {
			return op, status.Error(codes.InvalidArgument, "the file is larger than any backup")
		}
	}
	op.Backup, err = backup.Decode(file)
	if err != nil {
		return op, status.Error(codes.InvalidArgument, err.Error())
	}
	return op, nil
}
