package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	partBytes = 256 << 10
	// survivorTimeout is how long Survivors waits for the old cluster's members to answer.
	survivorTimeout = 2 * time.Second
)

// Backup returns a backup file of the cluster.
func (c Client) Backup(ctx context.Context) ([]byte, error) {
	response, err := hedgedCall(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.BackupResponse, error) {
		return member.Backup(ctx, &tsov1.BackupRequest{}, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
	return response.GetFile(), err
}

// Restore gives a new cluster the groups and tenants of a backup file.
func (c Client) Restore(ctx context.Context, file []byte, advancedTo stamp.Timestamp) error {
	_, err := hedgedCall(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.RestoreResponse, error) {
		stream, err := member.Restore(ctx)
		if err != nil {
			return nil, err
		}
		for part := range slices.Chunk(file, partBytes) {
			if stream.Send(&tsov1.RestoreRequest{Part: part, AdvancedTo: uint64(advancedTo)}) != nil {
				break // CloseAndRecv returns the stream's error.
			}
		}
		return stream.CloseAndRecv()
	})
	return err
}

// Survivors returns the members of the backup's cluster that still answer. An empty result does not prove that the
// old cluster has stopped, because a member may merely be unreachable.
func (c Client) Survivors(ctx context.Context, b *catalog.Backup) []string {
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	var asking sync.WaitGroup
	survivors := make([]string, len(b.Peers))
	for i, address := range b.Peers {
		asking.Go(func() {
			old := c
			old.Members = []string{string(address)}
			if seen, err := old.Status(ctx); err == nil && seen.Store.Cluster == fmt.Sprintf("%016x", b.Cluster) {
				survivors[i] = string(address)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(survivors, func(address string) bool { return address == "" })
}
