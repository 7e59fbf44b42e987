package test

import (
	"os"
	"testing"
)

// Promise 8. A bad sector, or any flipped bit under ZFS or Btrfs, makes a read fail with EIO. So does the start of
// /proc/self/mem. "A corrupt disk" in TestStoreMemberReturnsWhateverBecameOfItsDisk is the control.
func TestStoreMemberReturnsThoughItsLogCannotBeRead(t *testing.T) {
	r := start(t, shape{idle: true})
	member := r.Members()[0]
	member.Kill()
	r.must(os.Remove(logOf(member)))
	r.must(os.Symlink("/proc/self/mem", logOf(member)))
	r.restart(member)
}
