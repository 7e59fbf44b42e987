package recovery

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// announce sends one process a device event of the driver for generation IDs. Its socket has its PID for an address.
func announce(r *rig.Rig, p *cluster.Process, variable string) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_KOBJECT_UEVENT)
	r.Must(err)
	defer unix.Close(socket)
	event := "change@/devices/platform/QEMUVGID:00\x00ACTION=change\x00SUBSYSTEM=platform\x00" + variable + "\x00DRIVER=vmgenid\x00SEQNUM=9\x00"
	err = unix.Sendto(socket, []byte(event), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Pid: uint32(p.PID())})
	if errors.Is(err, unix.EPERM) {
		lacking.Skip(r.T, "the right to send a device event")
	}
	r.Must(err)
}

func TestMembersStartAfreshWhenTheKernelSaysThatTheirMachinesHaveResumed(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	last := r.Get(1)
	starts := func(p *cluster.Process) int { return strings.Count(p.Log(), "store member started") }
	bystander := r.Members()[0]
	announce(r, bystander, "OTHER=1")
	for _, p := range r.Members()[1:] {
		announce(r, p, "NEW_VMGENID=1")
	}
	for _, p := range r.Members()[1:] {
		rig.Eventually(t, "the member has started afresh", func() bool { return starts(p) == 2 })
	}
	r.GetsAbove(last)
	if starts(bystander) != 1 {
		t.Error("another event has restarted a member")
	}
}
