package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/node/disk"
)

func init() {
	var dir string
	var oneMember bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the groups and tenants, for tso restore",
		Long: `Backup saves all that a new cluster needs in order to take this one's place. The
cluster goes on serving, and an old backup is as safe as a new one; it only lacks
the changes made since. It replaces no backup that has a command which the new
one lacks, no backup of another cluster, and no other file.

With --from-data it reads the directory of a stopped store member instead. That
is the way out when most of the store's disks are lost.`,
		Example: `  tso backup tso.backup
  tso backup disk.backup --from-data /var/lib/tso`,
	}
	cmd.Flags().StringVar(&dir, "from-data", "", "read this stopped member's data directory, and not the live cluster")
	// --one-member gets a backup for an operator who reaches only one member. It is off because a thief with a revoked member's
	// key could then give a false one. Turn it on only with the latest revoked.crt. See journal/decisions/safer-defaults.md.
	cmd.Flags().BoolVar(&oneMember, "one-member", false, "under TLS, need no second member to confirm that the first is not revoked")
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, args []string) (_ result, err error) {
		if _, err := onDisk(ctx, args[0], func() (any, error) { return nil, backup.CheckPlace(args[0]) }); err != nil {
			return result{}, err
		}
		var file []byte
		switch {
		case dir != "":
			file, err = onDisk(ctx, dir, func() ([]byte, error) { return backupOfDirectory(dir) })
		case oneMember:
			file, err = store.BackupFromOneMember(ctx)
		default:
			file, err = store.Backup(ctx)
			if errors.Is(err, context.DeadlineExceeded) && store.Credentials != nil {
				err = fmt.Errorf("%w\nif you can reach only one member, get the latest revoked.crt and add --one-member", err)
			}
		}
		if err != nil {
			return result{}, err
		}
		b, err := backup.Decode(file)
		if err != nil {
			return result{}, err
		}
		kept, err := onDisk(ctx, args[0], func() (string, error) { return backup.Save(args[0], file) })
		contents := backup.ContentsOf(b)
		text, json := fmt.Sprintf("saved %s, to %s", contents, args[0]), contentsJSON(contents)
		if kept != "" {
			text += fmt.Sprintf("\nIt cannot be told whether that has all the commands of the backup that was there, which is kept as %s.", kept)
			json["kept"] = kept
		}
		return result{text, json}, err
	}))
}

// onDisk waits for some work on a file only until ctx ends. A hung disk or a held lock cannot be interrupted, but ends with the process.
func onDisk[T any](ctx context.Context, path string, work func() (T, error)) (none T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, fmt.Errorf("gave up waiting for %s: its disk hangs, or another backup into that directory is stuck", path)
	}
}

func backupOfDirectory(dir string) ([]byte, error) {
	image, err := disk.Read(dir)
	if err != nil {
		return nil, err
	}
	b, err := store.BackupOf(image)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	//plant:backup-dated-now before b.Time = stamp.At(time.Now())
	//plant:backup-dated-now import "time"
	//plant:backup-dated-now import "github.com/ledgerline/tso/internal/base/stamp"
	return backup.Encode(b), nil
}

func contentsJSON(c backup.Contents) map[string]any {
	return map[string]any{"cluster": c.Cluster.Hex(), "revision": c.Revision, "taken": c.Taken, "groups": c.Groups, "tenants": c.Tenants}
}
