package agents

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// listenAsNobody listens as a user with no privileges.
func listenAsNobody(address string) (listener net.Listener, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // Only this thread changes its user, and it ends with the goroutine.
		const nobody = 65534
		if _, _, errno := syscall.RawSyscall(syscall.SYS_SETRESUID, nobody, nobody, nobody); errno != 0 {
			panic(errno)
		}
		listener, err = net.Listen("tcp", address)
	}()
	<-done
	return listener, err
}

func TestNobodyCanPoseAsAnAgentThatIsDown(t *testing.T) {
	portIn := func(file, pattern string) string {
		return regexp.MustCompile(pattern + `127\.0\.0\.1:(\d+)`).FindStringSubmatch(rig.ReadFile(t, file))[1]
	}
	const high = "7000"
	for name, port := range map[string]string{
		"at the systemd unit's port": portIn("../../deploy/systemd/agent.env", `TSO_LISTEN=`),
		"at the guide's port":        portIn("../../docs/api.md", `--listen `),
		"at a high port":             high,
	} {
		t.Run(name, func(t *testing.T) {
			if os.Geteuid() != 0 {
				lacking.Skip(t, "only root can act as two users")
			}
			if rig.ReadFile(t, "/proc/sys/net/ipv4/ip_unprivileged_port_start") != "1024\n" {
				t.Skip("this machine does not keep its low ports for root, so the advice does not apply")
			}
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Secure: true}), T: t}
			r.Operate("init --groups 1 --tenants 1")
			agent := assert.Must(r.NewAgent())
			address := fmt.Sprintf("127.200.%d.%d:%s", rand.N(250), 1+rand.N(250), port) // No other test has that IP.
			agent.Args[slices.Index(agent.Args, agent.Address)], agent.Address = address, address
			agent.Env = append(agent.Env, "TSO_TRUST_LOCAL_USERS=") // The default, which the lab's agents change.
			r.Must(agent.Start())
			if port == high {
				rig.AwaitLog(t, agent, "--trust-local-users")
				if status, err := agent.Wait(rig.Deadline(t, rig.Promise)); status == 0 {
					t.Errorf("the agent did not refuse the port: %v", err)
				}
				return
			}
			r.Must(agent.WaitReady(rig.Deadline(t, rig.Patience)))
			before := rig.Post(rig.Deadline(t, rig.Patience), "1", "", agent.Address)
			if before.First == 0 {
				t.Fatalf("the agent answered %+v", before)
			}
			agent.Kill()

			listener, err := listenAsNobody(agent.Address)
			if errors.Is(err, os.ErrPermission) {
				return // The port is guarded.
			}
			r.Must(err)
			impostor := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(w, `{"first":"1","count":1}`)
			})}
			go impostor.Serve(listener)
			defer impostor.Close()
			for range 3 { // A call may go to a kept connection of the dead agent, and so never meet the impostor.
				if a := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(agent.Address, 1)); a.First != 0 {
					t.Errorf("a caller got %d from the agent, and then %d from an impostor", before.First, a.First)
				}
			}
		})
	}
}
