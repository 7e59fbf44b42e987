package serve

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/statedir"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/trail"
)

const (
	memorySuffix = ".memory"
	// memoryWait is how long a starting server waits for its files, out of the 10 s in which it must serve. It then does without.
	memoryWait = 3 * time.Second
	// maxMemoryBytes has room for the longest lists of revoked keys and of changes of members.
	maxMemoryBytes = 4 << 20
	// maxMemories is how many earlier clusters a server remembers.
	maxMemories = msg.MaxFiles
)

var errSlowDisk = errors.New("the disk did not answer in time")

// memoryFiles keep a server's Memory for its next process. There is one for each address and cluster, so servers can share a
// directory, and a cluster that was formed by mistake erases nothing. A file holds the encoded Memory, and then a CRC-32 of
// that. The server serves without them, but tells a new store of any that it cannot read.
type memoryFiles struct {
	dirs []string // All are read. The first that can be is written.
	self ids.Address
	log  *slog.Logger
}

// prefix begins the names of this server's files, and of no other's.
func (f memoryFiles) prefix() string {
	return url.QueryEscape(strings.ReplaceAll(string(f.self), ":", "_")) + "@"
}

// list returns the paths of this server's files, the latest first. The error says why there may be others.
func (f memoryFiles) list() (paths []string, unlisted error) {
	written := map[string]time.Time{}
	for _, dir := range f.dirs {
		info, err := os.Stat(dir)
		outOfReach := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
		if outOfReach || err == nil && (!info.IsDir() || errors.Is(statedir.CheckOwner(dir), statedir.ErrAnotherUsers)) {
			continue // No server can have saved anything there. The first write reports what is wrong with it.
		}
		entries, err := os.ReadDir(dir)
		unlisted = cmp.Or(unlisted, err)
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), f.prefix()) {
				continue
			}
			path := filepath.Join(dir, entry.Name())
			paths = append(paths, path)
			if info, err := entry.Info(); err == nil {
				written[path] = info.ModTime()
			}
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return written[b].Compare(written[a]) })
	return paths, unlisted
}

// found is how far the reading of the files has got.
type found struct {
	memories []server.Memory     // The latest first.
	unread   []server.UnreadFile // Those that have failed, and those that are yet to be read.
}

// load returns what the files hold, the latest first, and those that cannot be read in time.
func (f memoryFiles) load() ([]server.Memory, []server.UnreadFile) {
	var progress atomic.Pointer[found]
	progress.Store(&found{unread: []server.UnreadFile{{Why: fmt.Sprintf("%s: %v", strings.Join(f.dirs, ", "), errSlowDisk)}}})
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.readAll(progress.Store)
	}()
	warning := "cannot read what this server remembered of its cluster; starting without it"
	select {
	case <-done:
	case <-time.After(memoryWait):
		warning = "cannot read what this server remembered of its cluster in time; starting without it"
	}
	all := progress.Load()
	for _, file := range all.unread {
		f.log.Warn(warning, "error", file.Why)
	}
	return all.memories, all.unread
}

// readAll reads the latest files, and reports its progress before each step that may hang. It removes the rest, and what
// processes left that died in the middle of a write.
func (f memoryFiles) readAll(report func(*found)) {
	listed, err := f.list()
	var done found
	if err != nil {
		done.unread = append(done.unread, server.UnreadFile{Why: err.Error()})
	}
	var paths, surplus []string
	for _, path := range listed {
		if len(paths) < maxMemories && strings.HasSuffix(path, memorySuffix) {
			paths = append(paths, path)
		} else {
			surplus = append(surplus, path)
		}
	}
	for i, path := range paths {
		waiting := slices.Clone(done.unread)
		for _, path := range paths[i:] {
			waiting = append(waiting, f.unread(path, len(done.memories), errSlowDisk))
		}
		report(&found{slices.Clone(done.memories), waiting})
		memory, err := readMemory(path)
		switch {
		case err == nil:
			done.memories = append(done.memories, memory)
		case !errors.Is(err, statedir.ErrAnotherUsers):
			done.unread = append(done.unread, f.unread(path, len(done.memories), err))
		}
	}
	report(&done)
	for _, path := range surplus {
		_ = os.Remove(path) // It only takes up room.
	}
}

// unread describes a file that cannot be read. Its name still says which cluster it is of.
func (f memoryFiles) unread(path string, place int, why error) server.UnreadFile {
	cluster, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(filepath.Base(path), f.prefix()), memorySuffix), 16, 64)
	if pathErr, is := errors.AsType[*fs.PathError](why); is {
		why = pathErr.Err
	}
	return server.UnreadFile{Cluster: ids.ClusterID(cluster), Place: place, Why: fmt.Sprintf("%s: %v", path, why)}
}

func readMemory(path string) (server.Memory, error) {
	if err := statedir.CheckOwner(path); err != nil {
		return server.Memory{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return server.Memory{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxMemoryBytes))
	if err != nil {
		return server.Memory{}, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return server.Memory{}, errors.New("it is damaged")
	}
	var memory server.Memory
	err = codec.Decode(data[:end], &memory)
	return memory, err
}

// save writes a Memory into the first directory that takes it.
func (f memoryFiles) save(memory server.Memory) (path string, err error) {
	data := codec.Encode(memory)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	var failures []error
	for _, dir := range f.dirs {
		path := filepath.Join(dir, fmt.Sprintf("%s%016x%s", f.prefix(), uint64(memory.Cluster), memorySuffix))
		err := statedir.Make(dir)
		if err == nil {
			err = durable.WriteFile(path, data, 0o600)
		}
		if err == nil {
			return path, nil
		}
		failures = append(failures, err)
	}
	return "", errors.Join(failures...)
}

// holds reports whether a server that started now would read the whole of a Memory from a file.
func holds(path string, memory server.Memory) bool {
	found, err := readMemory(path)
	return err == nil && bytes.Equal(codec.Encode(found), codec.Encode(memory))
}

// keep saves each new Memory until ctx ends. It saves one again if that failed, or if its file has been lost since.
// It tells next of the last that it has tried to save, and whether it could. Next waits until it is time to look again.
func (f memoryFiles) keep(ctx context.Context, next func(tried server.Memory, inFile bool) server.Memory) {
	var tried server.Memory
	var lastPath string // Empty after a failure.
	for memory := next(tried, false); ctx.Err() == nil; memory = next(tried, lastPath != "") {
		if memory.Mark == (trail.Mark{}) {
			continue
		}
		if memory.Mark == tried.Mark && holds(lastPath, memory) {
			tried = memory
			continue
		}
		path, err := f.save(memory)
		switch {
		case len(f.dirs) == 0, path == lastPath && tried.Mark != trail.Mark{}:
		case err != nil:
			f.log.Warn("cannot save what this server remembers of its cluster; serving all the same. Give --data a directory that it can write", "error", err)
		default:
			f.log.Info("saving what this server remembers of its cluster", "file", path)
		}
		tried, lastPath = memory, path
	}
}
