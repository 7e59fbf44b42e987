package listing

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"os"

	"github.com/ledgerline/tso/internal/base/ids"
)

const (
	// maxHeldBytes is how much of a spool is in memory. It has room for 4 million tenants if their IDs are dense, so
	// most listings need no file.
	maxHeldBytes = 12 << 20
	// readAheadBytes is the size of all groups' buffers together, since a list of tenants reads every group at once.
	readAheadBytes = 8 << 20
)

// spool keeps the tenants of a listing that has been received, each as a varint of its distance from the one before in its group.
// The first bytes are in a temporary file, if there are too many for memory.
type spool struct {
	file  *os.File // Nil until it is needed. It has no name, so it is gone however the process ends.
	filed int64    // The bytes in the file.
	held  []byte   // The bytes after those.
	// The file could not be written, as in a read-only container. The rest stays in memory, at up to 10 bytes a tenant.
	unwritable bool

	runs map[ids.GroupID]run
}

// run is the part of a spool that holds one group's tenants.
type run struct {
	start, end int64
	last       uint64 // The group's latest tenant.
}

// add appends tenants to the latest group, or begins another.
func (s *spool) add(group ids.GroupID, tenants []uint64) {
	r, begun := s.runs[group]
	if !begun {
		r.start = s.filed + int64(len(s.held))
	}
	for _, tenant := range tenants {
		s.held, r.last = binary.AppendUvarint(s.held, tenant-r.last), tenant
	}
	r.end = s.filed + int64(len(s.held))
	s.runs[group] = r
	if len(s.held) > maxHeldBytes && !s.unwritable {
		s.unwritable = s.spill() != nil
	}
}

func (s *spool) spill() (err error) {
	if s.file == nil {
		s.file, err = os.CreateTemp("", "tso-list-")
		if err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	if _, err := s.file.Write(s.held); err != nil {
		return err
	}
	s.filed, s.held = s.filed+int64(len(s.held)), s.held[:0]
	return nil
}

func (s *spool) open(group ids.GroupID) func() (ids.TenantID, error) {
	r := s.runs[group]
	var data io.Reader = bytes.NewReader(s.held[max(r.start-s.filed, 0):max(r.end-s.filed, 0)])
	if r.start < s.filed {
		data = io.MultiReader(io.NewSectionReader(s.file, r.start, min(r.end, s.filed)-r.start), data)
	}
	buffered := bufio.NewReaderSize(data, min(int(r.end-r.start), readAheadBytes/max(len(s.runs), 1)))
	var tenant uint64
	return func() (ids.TenantID, error) {
		distance, err := binary.ReadUvarint(buffered)
		tenant += distance
		return ids.TenantID(tenant), err
	}
}

func (s *spool) close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
