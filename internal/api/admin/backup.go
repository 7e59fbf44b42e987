package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	partBytes = 256 << 10
	// survivorPatience is how long the old cluster's members get to show that they still run.
	survivorPatience = 2 * time.Second
)

// Backup returns a backup file of the cluster.
func (c Client) Backup(ctx context.Context) ([]byte, error) {
	response, err := canvass(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.BackupResponse, error) {
		return member.Backup(ctx, &tsov1.BackupRequest{}, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
	return response.GetFile(), err
}

// Restore gives a new cluster the groups and tenants of a backup file.
func (c Client) Restore(ctx context.Context, file []byte, advancedTo stamp.Timestamp) error {
	_, err := canvass(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.RestoreResponse, error) {
		stream, err := member.Restore(ctx)
		if err != nil {
			return nil, err
		}
		for part := range slices.Chunk(file, partBytes) {
			if stream.Send(&tsov1.RestoreRequest{Part: part, AdvancedTo: uint64(advancedTo)}) != nil {
				break // CloseAndRecv says why.
			}
		}
		return stream.CloseAndRecv()
	})
	return err
}

// Survivors returns the members of a backup's cluster that still answer. Silence proves nothing.
func (c Client) Survivors(ctx context.Context, b *catalog.Backup) []string {
	ctx, cancel := context.WithTimeout(ctx, survivorPatience)
	defer cancel()
	var asking sync.WaitGroup
	survivors := make([]string, len(b.Peers))
	for i, address := range b.Peers {
		asking.Go(func() {
			old := c
			old.Members = []string{string(address)}
			if seen, err := old.Status(ctx); err == nil && ids.ClusterID(seen.GetStore().GetCluster()) == b.Cluster {
				survivors[i] = string(address)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(survivors, func(address string) bool { return address == "" })
}
