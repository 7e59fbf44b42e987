package local

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestSocketIsRefusedWhereAnACLLetsAnotherUserReplaceIt(t *testing.T) {
	dir := assert.Must(os.MkdirTemp("", "tso"))
	defer os.RemoveAll(dir)
	for rights, refused := range map[uint16]bool{0o5: false, 0o7: true} {
		const version, owner, user, group, mask, others = 2, 1, 2, 4, 16, 32
		acl := assert.Must(binary.Append([]byte{version, 0, 0, 0}, binary.LittleEndian, []struct {
			Tag, Rights uint16
			ID          int32
		}{{owner, 0o7, -1}, {user, rights, int32(os.Geteuid() + 1)}, {group, 0o5, -1}, {mask, rights, -1}, {others, 0, -1}}))
		if err := syscall.Setxattr(dir, "system.posix_acl_access", acl, 0); err != nil {
			t.Skipf("this file system has no ACLs: %v", err)
		}
		listener, err := Listen("unix:" + filepath.Join(dir, "s"))
		if err == nil {
			listener.Close()
		}
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "other users") {
			t.Errorf("listening where another user has the rights %o: %v", rights, err)
		}
	}
}
