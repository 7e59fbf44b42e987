package commands

import (
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestDevServesAtOnceAndCtrlCLeavesNothing(t *testing.T) {
	dev, addresses, dir := rig.StartDev(t)
	for _, address := range addresses {
		if got := rig.Post(rig.Deadline(t, rig.Promise), "1", "", address); got.Status != http.StatusOK {
			t.Errorf("%s answered %+v", address, got)
		}
	}

	dev.Process.Signal(os.Interrupt)
	if err := dev.Wait(); err != nil {
		t.Errorf("after Ctrl-C: %v", err)
	}
	if slices.ContainsFunc(addresses, listening) {
		t.Error("a process was left running")
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left on disk: %v", left)
	}
}

func TestKilledDevLeavesNothingRunning(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux kills orphans")
	}
	dev, addresses, _ := rig.StartDev(t)
	dev.Process.Kill()
	dev.Wait()
	rig.Eventually(t, "its processes are gone", func() bool { return !slices.ContainsFunc(addresses, listening) })
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
