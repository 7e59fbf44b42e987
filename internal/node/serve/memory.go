package serve

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/statedir"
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
	maxMemories = 32
)

// memoryFiles keep a server's Memory for its next process. There is one for each address and cluster, so servers can share a
// directory, and a cluster that was formed by mistake erases nothing. A file holds the encoded Memory, and then a CRC-32 of
// that. The server never depends on them: whatever goes wrong is only logged.
type memoryFiles struct {
	dirs []string // All are read. The first that can be is written.
	self ids.Address
	log  *slog.Logger
}

// prefix begins the names of this server's files, and of no other's.
func (f memoryFiles) prefix() string {
	return url.QueryEscape(strings.ReplaceAll(string(f.self), ":", "_")) + "@"
}

// list returns the paths of this server's files, the latest first.
func (f memoryFiles) list() (paths []string) {
	written := map[string]time.Time{}
	for _, dir := range f.dirs {
		if statedir.CheckOwner(dir) != nil {
			continue
		}
		entries, _ := os.ReadDir(dir) // The first write reports what is wrong with it.
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), f.prefix()) {
				continue
			}
			if info, err := entry.Info(); err == nil {
				path := filepath.Join(dir, entry.Name())
				paths, written[path] = append(paths, path), info.ModTime()
			}
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return written[b].Compare(written[a]) })
	return paths
}

// load returns what the files hold, the latest first. It leaves out those that cannot be read in time.
func (f memoryFiles) load() (memories []server.Memory) {
	loaded, timeout := make(chan server.Memory, maxMemories), time.After(memoryWait)
	go f.readAll(loaded)
	for {
		select {
		case memory, more := <-loaded:
			if !more {
				return memories
			}
			memories = append(memories, memory)
		case <-timeout:
			f.log.Warn("cannot read what this server remembered of its cluster in time; starting without it", "directories", f.dirs)
			return memories
		}
	}
}

// readAll sends what the latest files hold. It removes the rest, and what processes left that died in the middle of a write.
func (f memoryFiles) readAll(loaded chan<- server.Memory) {
	defer close(loaded)
	sent := 0
	for _, path := range f.list() {
		if sent == maxMemories || !strings.HasSuffix(path, memorySuffix) {
			_ = os.Remove(path) // It only takes up room.
			continue
		}
		memory, err := readMemory(path)
		if err != nil {
			f.log.Warn("cannot read what this server remembered of its cluster; starting without it", "file", path, "error", err)
			continue
		}
		loaded <- memory
		sent++
	}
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

// holds reports whether a server that started now would read a Memory's mark and offset from a file.
func holds(path string, memory server.Memory) bool {
	found, err := readMemory(path)
	return err == nil && found.Mark == memory.Mark && found.Offset == memory.Offset
}

// keep saves each new Memory until ctx ends. It saves one again if that failed, or if its file has been lost since.
// It tells next of the last mark that it has tried to save, and whether it could. Next waits until it is time to look again.
func (f memoryFiles) keep(ctx context.Context, next func(tried trail.Mark, inFile bool) server.Memory) {
	var tried server.Memory
	var lastPath string // Empty after a failure.
	for memory := next(tried.Mark, false); ctx.Err() == nil; memory = next(tried.Mark, lastPath != "") {
		sameView := slices.Equal(memory.RevokedKeys, tried.RevokedKeys) && memory.Membership.Updated == tried.Membership.Updated
		saved := memory.Mark == tried.Mark && memory.Offset == tried.Offset && sameView && holds(lastPath, tried)
		if saved || memory.Mark == (trail.Mark{}) {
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
