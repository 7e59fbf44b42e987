package test

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestDevServesAtOnceAndCtrlCLeavesNothing(t *testing.T) {
	dev, addresses, dir := startDev(t)
	for _, address := range addresses {
		if got := post(deadline(t, promise), "1", "", address); got.status != http.StatusOK {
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
	dev, addresses, _ := startDev(t)
	dev.Process.Kill()
	dev.Wait()
	eventually(t, "its processes are gone", func() bool { return !slices.ContainsFunc(addresses, listening) })
}

// devMembers is the size of the store that `tso dev` starts.
const devMembers = 4

var (
	processRow   = regexp.MustCompile(`^\s+(?:store|server)-\d+\s+(\S+)`)
	timestampRow = regexp.MustCompile(`^\s+\d{18}$`)
)

// startDev returns once `tso dev` has said all that it has to say.
func startDev(t *testing.T, flags ...string) (dev *exec.Cmd, addresses []string, tempDir string) {
	t.Parallel()
	tempDir = t.TempDir()
	dev = exec.CommandContext(t.Context(), binary, append(words("dev --store-port 0 --server-port 0"), flags...)...)
	dev.Env = slices.Concat(os.Environ(), environment, []string{"TMPDIR=" + tempDir})
	dev.Stderr = t.Output()
	stdout, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var timestamps []string
	for lines := bufio.NewScanner(stdout); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		if row := processRow.FindStringSubmatch(lines.Text()); row != nil {
			addresses = append(addresses, row[1])
		}
		timestamps = append(timestamps, timestampRow.FindAllString(lines.Text(), 1)...)
	}
	if len(slices.Compact(timestamps)) != 3 || !slices.IsSorted(timestamps) {
		t.Fatalf("tso dev printed the timestamps %v; want three that rise", timestamps)
	}
	if len(addresses) != devMembers+3 {
		t.Fatalf("tso dev listed %v; want four members and three servers", addresses)
	}
	return dev, addresses, tempDir
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
