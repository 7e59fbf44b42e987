package faulty

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/lab/lacking"
)

// bridgedVariable is set in a test's process that has a network of its own.
const bridgedVariable = "FAULTY_BRIDGED"

// BridgeHost is the test's own address on the bridge.
const BridgeHost = "198.18.0.1"

const bridgeSetup = `link set lo up
link add bridge0 up type bridge
link add port0 up master bridge0 type veth peer port1
link set port1 up
address add ` + BridgeHost + `/24 dev bridge0`

// OwnNetwork gives a test a subnet and a set of mounts to itself. It first runs the test again in new namespaces, and
// then returns false: the caller must return at once. It skips the test where no namespace can be made.
func OwnNetwork(t *testing.T) (inside bool) {
	t.Helper()
	if os.Getenv(bridgedVariable) == "" {
		runInNetworkNamespace(t)
		return false
	}
	setup := exec.Command("ip", "-batch", "-")
	setup.Stdin = strings.NewReader(bridgeSetup)
	if out, err := setup.CombinedOutput(); err != nil {
		lacking.Skip(t, "cannot make a bridge: %s%v", out, err)
	}
	return true
}

// DeadNeighbours calls OwnNetwork, and returns addresses on that subnet at which nothing answers ARP, as when machines
// have lost power. If it returns nil, the caller must return at once.
func DeadNeighbours(t *testing.T, count int) (dead []string) {
	t.Helper()
	if !OwnNetwork(t) {
		return nil
	}
	for host := netip.MustParseAddr(BridgeHost).Next(); len(dead) < count; host = host.Next() {
		dead = append(dead, fmt.Sprint(host, ":7101"))
	}
	return dead
}

func runInNetworkNamespace(t *testing.T) {
	t.Helper()
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	flag.Visit(func(f *flag.Flag) { // The test's own flags may decide whether it runs.
		if !strings.HasPrefix(f.Name, "test.") {
			cmd.Args = append(cmd.Args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	cmd.Env = append(os.Environ(), bridgedVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := cmd.CombinedOutput()
	switch {
	case cmd.Process == nil:
		lacking.Skip(t, "cannot make a network namespace: %v", err)
	case err != nil:
		t.Fatalf("%s%v", out, err)
	case strings.Contains(string(out), "--- SKIP"):
		lacking.Skip(t, "%s", out)
	default:
		t.Logf("%s", out)
	}
}
