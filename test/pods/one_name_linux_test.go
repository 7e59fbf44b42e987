package pods

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
)

// The name's addresses come in a fixed order, so DNS that rotates its answers cannot help.
func TestOneNameForTheStoreWorksThoughItsFirstMemberIsPausedOrOff(t *testing.T) {
	longTest(t)
	r := start(t, false)
	if r == nil {
		return
	}
	var hosts []byte
	for _, pod := range members {
		hosts = fmt.Appendf(hosts, "%v store.test\n", r.ips[pod])
	}
	assert.NoError(os.WriteFile("hosts", hosts, 0o644))
	assert.NoError(syscall.Mount("hosts", "/etc/hosts", "", syscall.MS_BIND, ""))
	time.Sleep(5 * time.Second) // Package net keeps the old file for this long.
	works := func(after string) {
		for _, command := range [][]string{{"get", "1"}, {"tenant", "list"}, {"tenant", "create", "99"}} {
			cmd := exec.CommandContext(r.within(promise), r.binary, append(command, "--store", "store.test:"+port)...)
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("after %s, tso %v: %v\n%s", after, command, err, out)
			}
		}
		onStreams := assert.Must(tso.Dial(t.Context(), []string{"store.test"}, tso.WithStreamsOnly()))
		defer onStreams.Close()
		r.owes(onStreams, after)
	}
	r.pods[members[0]].Pause()
	works("the first member was paused")
	r.pods[members[0]].Kill()
	r.run("nft", "add table inet off; add chain inet off in { type filter hook input priority 0; }; add rule inet off in ip daddr "+r.ips[members[0]].String()+" drop")
	works("its machine went off")
}
