package disks

import (
	"os"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// Promise 8. A bad sector, or any flipped bit under ZFS or Btrfs, makes a read fail with EIO. So does the start of
// /proc/self/mem. "A corrupt disk" in TestStoreMemberReturnsWhateverBecameOfItsDisk is the control.
func TestStoreMemberReturnsThoughItsLogCannotBeRead(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	member := r.Members()[0]
	member.Kill()
	r.Must(os.Remove(rig.LogOf(member)))
	r.Must(os.Symlink("/proc/self/mem", rig.LogOf(member)))
	r.Restart(member)
}
