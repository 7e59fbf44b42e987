package packets

import (
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

var (
	droppedByKernel = regexp.MustCompile(`dropped [1-9]`)
	countedUnsent   = regexp.MustCompile(`(?m)^tso_datagrams_unsent_total\S* [1-9]`)
)

func TestDatagramsThatAFullDeviceQueueDropsAreCounted(t *testing.T) {
	r := start(t, shape{})
	if r == nil {
		return
	}
	if said, err := exec.Command("tc", "qdisc", "add", "dev", "tun0", "root", "tbf", "rate", "200kbit", "burst", "2k", "limit", "2k").CombinedOutput(); err != nil {
		lacking.Skip(t, "this needs tc, and the kernel's module sch_tbf: %v: %s", err, said)
	}
	time.Sleep(2 * time.Second)
	if queue := r.run("tc", "-s", "qdisc", "show", "dev", "tun0"); !droppedByKernel.MatchString(queue) {
		t.Fatalf("the queue dropped nothing, so this test proves nothing: %s", queue)
	}
	r.run("tc", "qdisc", "del", "dev", "tun0", "root")
	for _, h := range r.all() {
		response := assert.Must(http.Get("http://" + h.address() + "/metrics"))
		defer response.Body.Close()
		if countedUnsent.Match(assert.Must(io.ReadAll(response.Body))) {
			return
		}
	}
	t.Error("the device's queue dropped datagrams, and no process has counted one")
}
