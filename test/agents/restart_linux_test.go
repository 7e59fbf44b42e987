package agents

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// A container's mount holds on to a directory, as an open file does. The test does to that directory what systemd.exec(5) says.
func TestACallerInAContainerReachesAnAgentThatHasRestarted(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	preserved := regexp.MustCompile(`(?m)^RuntimeDirectoryPreserve=yes$`).MatchString(rig.ReadFile(t, "../../deploy/systemd/tso-agent.service"))
	dir := assert.Must(os.MkdirTemp("", "run")) // A socket's path must be short.
	defer os.RemoveAll(dir)
	mount := assert.Must(os.Open(dir))
	defer mount.Close()
	for starts := range 3 {
		agent := r.StartAgent("--listen", "unix:"+filepath.Join(dir, "agent.sock"))
		conn, err := net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/agent.sock", mount.Fd()))
		if err != nil {
			t.Fatalf("after %d restarts, the container cannot reach the agent: %v", starts, err)
		}
		conn.Close()
		if starts == 0 {
			assert.Must(agent.Terminate(rig.Deadline(t, rig.Patience)))
		} else {
			agent.Kill()
		}
		if !preserved {
			r.Must(os.RemoveAll(dir))
		}
	}
}
