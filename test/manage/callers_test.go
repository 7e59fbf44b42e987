package manage

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

func TestOnlyAnAgentWithTheFlagAndAnOperatorsCertificateManages(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{Secure: true})
	callerOf(t, r.RunAgent("--tls", r.Credentials().Dir())).expect("DELETE 1", 403, "--manage")

	ofClient := assert.Must(r.NewAgent("--manage"))
	r.Must(ofClient.Start())
	if code, err := ofClient.Wait(rig.Deadline(t, rig.Patience)); code == 0 || err != nil || !strings.Contains(ofClient.Log(), "operator's certificate") {
		t.Errorf("with a client's certificate, the agent ended with %d, %v:\n%s", code, err, ofClient.Log())
	}
}

// A control plane would take a 404 to mean that its tenant is gone.
func TestServersAndMembersSayThatTheyManageNoTenants(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{})
	for _, p := range r.Processes() {
		callerOf(t, p).expect("DELETE 1", 403, "--manage")
	}
}

func TestAnAgentManagesOnlyTheClusterThatItWasGiven(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	callerOf(t, r.StartAgent("--manage", "--cluster", "0123456789abcdef")).expect("DELETE 1", 503, "")
	r.Operate("tenant show 1")
}

func TestAWebPageCannotManage(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{})
	c := callerOf(t, r.RunAgent("--manage"))
	for _, headers := range [][]string{
		{"Origin", "https://example.com", "Sec-Fetch-Site", "cross-site"},
		{"Origin", "http://localhost:3000"},
		{"Host", "example.com"}, // A name that now resolves to this machine.
		{"Host", "printer", "Origin", "http://printer"},
		{"Sec-Fetch-Site", "same-origin"},
	} {
		c.expect("DELETE 1", 403, "", headers...)
		c.expect("GET 1", 403, "", headers...)
	}
	c.expect("GET 1", 200, "", "Sec-Fetch-Mode", "cors") // Node's fetch sends that.
}

func TestAtAPortOnlyTheAgentsUserManagesUnlessAllAreTrusted(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil || os.Geteuid() != 0 || runtime.GOOS != "linux" {
		lacking.Skip(t, "a call as another user takes root, curl and Linux")
	}
	if strings.TrimSpace(rig.ReadFile(t, "/proc/sys/net/ipv4/ip_unprivileged_port_start")) != "1024" {
		lacking.Skip(t, "this machine's privileged ports are not the usual ones")
	}
	r := rig.StartBare(t, cluster.Config{})
	createAsNobody := func(address string) string {
		curl := exec.Command("curl", "-qsi", "--noproxy", "*", "-X", "PUT", "http://"+address+"/v1/tenants/50")
		curl.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		curl.Dir = "/"
		return string(assert.Must(curl.Output()))
	}

	agent := assert.Must(r.NewAgent("--manage", "--trust-local-users=false"))
	agent.Address = "127.0.0.62:762"
	agent.Args[slices.Index(agent.Args, "--listen")+1] = agent.Address
	r.Must(agent.Start())
	rig.AwaitLog(t, agent, "agent started")
	if got := createAsNobody(agent.Address); !strings.Contains(got, " 403 ") || !strings.Contains(got, "own user") {
		t.Errorf("another user got %s", got)
	}
	c := callerOf(t, agent)
	c.expect("GET 50", 404, "")
	c.client = &http.Client{Transport: &http.Transport{DialContext: dialAsJavaDoes}}
	c.expect("GET 50", 404, "")

	if got := createAsNobody(r.RunAgent("--manage", "--trust-local-users").Address); !strings.Contains(got, " 201 ") {
		t.Errorf("a trusted user got %s", got)
	}
}

// dialAsJavaDoes reaches an IPv4 address from an IPv6 socket, if the machine has those.
func dialAsJavaDoes(_ context.Context, network, address string) (net.Conn, error) {
	fd, err := syscall.Socket(syscall.AF_INET6, syscall.SOCK_STREAM, 0)
	if err != nil {
		return net.Dial(network, address)
	}
	socket, to := os.NewFile(uintptr(fd), address), assert.Must(net.ResolveTCPAddr(network, address))
	defer socket.Close()
	err = syscall.EINTR
	for err == syscall.EINTR {
		err = syscall.Connect(fd, &syscall.SockaddrInet6{Addr: to.AddrPort().Addr().As16(), Port: to.Port})
	}
	if err != nil {
		return nil, err
	}
	return net.FileConn(socket)
}
