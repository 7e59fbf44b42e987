package node

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/server"
)

const (
	memoryName = "cluster.memory"
	// memoryWait is how long a starting server waits for its file. It then does without.
	memoryWait = time.Second
	// memoryInterval is how often the file is written at most.
	memoryInterval = 100 * time.Millisecond
	// maxMemoryBytes has room for the longest lists of revoked keys and of changes of members.
	maxMemoryBytes = 4 << 20
)

// memoryFile keeps a server's Memory for its next process. It holds the encoded Memory, and then a CRC-32 of that. The server
// never depends on it: whatever goes wrong with the file is only logged.
type memoryFile struct {
	dir string
	log *slog.Logger
}

func (f memoryFile) path() string { return filepath.Join(f.dir, memoryName) }

// load returns what the file holds, or nothing if it cannot be read in time.
func (f memoryFile) load() server.Memory {
	loaded := make(chan server.Memory, 1)
	go func() {
		memory, err := f.read()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			f.log.Warn("cannot read what this server remembered of its cluster; starting without it", "file", f.path(), "error", err)
		}
		loaded <- memory
	}()
	select {
	case memory := <-loaded:
		return memory
	case <-time.After(memoryWait):
		f.log.Warn("cannot read what this server remembered of its cluster in time; starting without it", "file", f.path())
		return server.Memory{}
	}
}

func (f memoryFile) read() (server.Memory, error) {
	file, err := os.Open(f.path())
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
	if err := codec.Decode(data[:end], &memory); err != nil {
		return server.Memory{}, err
	}
	return memory, nil
}

func (f memoryFile) write(memory server.Memory) error {
	if err := durable.MkdirAll(f.dir); err != nil {
		return err
	}
	data := codec.Encode(memory)
	return durable.WriteFile(f.path(), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0o600)
}

// keep writes each new Memory until ctx ends. It leaves the file alone while the server remembers nothing.
func (f memoryFile) keep(ctx context.Context, current func() server.Memory) {
	f.removeLeftovers()
	var tried catalog.Mark
	failing := false
	for ticks := time.Tick(memoryInterval); ctx.Err() == nil; <-ticks {
		memory := current()
		if memory.Mark == tried || memory.Mark == (catalog.Mark{}) {
			continue
		}
		err := f.write(memory)
		switch {
		case err != nil && !failing:
			f.log.Warn("cannot save what this server remembers of its cluster; serving all the same", "file", f.path(), "error", err)
		case err == nil && failing:
			f.log.Info("saving what this server remembers of its cluster again", "file", f.path())
		}
		tried, failing = memory.Mark, err != nil
	}
}

// removeLeftovers removes the temporary files of processes that died in the middle of a write. They only take up room.
func (f memoryFile) removeLeftovers() {
	names, _ := fs.Glob(os.DirFS(f.dir), memoryName+".??????????")
	for _, name := range names {
		_ = os.Remove(filepath.Join(f.dir, name))
	}
}
