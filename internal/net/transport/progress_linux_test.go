package transport

import (
	"crypto/rand"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

func TestATransferOnAThinLinkIsNotCutAndBothEndsSeeItMove(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	for _, command := range []string{"ip link set lo mtu 1500", "tc qdisc add dev lo root tbf rate 2mbit burst 32kb latency 100ms"} {
		words := strings.Fields(command)
		if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			lacking.Skip(t, "%s: %s%v", command, out, err)
		}
	}
	from, to := start(t, anyPort), start(t, anyPort)
	large := make([]byte, 1<<20) // It needs over 4 s.
	rand.Read(large)
	from.Send(to.Address(), large)
	moves := func() bool { return from.Sending(ids.Address(to.Address())) && to.Receiving() }
	await(t, "the transfer begins", moves)
	time.Sleep(stallTimeout + stallTimeout/2)
	await(t, "the transfer is still seen to move", moves)
	to.expect(t, from, string(large))
	await(t, "both ends are idle", func() bool { return !from.Sending(ids.Address(to.Address())) && !to.Receiving() })
}
