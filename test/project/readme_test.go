package project

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

var (
	shellBlock = regexp.MustCompile("(?ms)^```sh\n(.*?)^```")
	devLine    = regexp.MustCompile(`(?m)^go run \./cmd/tso dev\b([^#\n]*).*$`)
	simCount   = regexp.MustCompile(`(tso-lab sim .*--count) \d+`)
)

// Every block marked "sh" is run, in order, beside the README's own `tso dev`; only the
// commands that CI runs by itself are left out. So that this can share a machine, the cluster
// is moved to free ports, and benchmarks and simulations are cut short.
//
// A block that needs more than one machine, or minutes, should be marked "console".
func TestTheReadmesCommandsWork(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		lacking.Skip(t, "the README's commands need curl")
	}
	readme := rig.ReadFile(t, "../../README.md")
	dev := devLine.FindStringSubmatch(readme)
	if dev == nil {
		t.Fatal("the README does not say `go run ./cmd/tso dev`")
	}
	_, addresses, dir := rig.StartDev(t, strings.Fields(dev[1])...)
	here := strings.NewReplacer(append(movedPorts(t, addresses), "go run ./cmd/tso ", rig.Binary+" ")...)

	// Left to itself, curl takes an error page for success.
	if err := os.WriteFile(filepath.Join(dir, ".curlrc"), []byte("fail\nsilent\nshow-error\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, block := range shellBlock.FindAllStringSubmatch(readme, -1) {
		script := simCount.ReplaceAllString(devLine.ReplaceAllString(notInCI(t, block[1]), ""), "$1 2")
		cmd := exec.CommandContext(rig.Deadline(t, 4*rig.Patience), "sh", "-ec", here.Replace(script))
		cmd.Dir = "../.."
		cmd.Env = slices.Concat(os.Environ(), rig.Environment, []string{
			"CURL_HOME=" + dir, "TSO_STORE=" + strings.Join(addresses[:rig.DevMembers], ","),
			"TSO_BENCH_WARMUP=200ms", "TSO_BENCH_DURATION=1s", "TSO_BENCH_RATE=500", "TSO_BENCH_CLIENTS=5",
		})
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%sfailed with %v:\n%s", block[1], err, out)
		}
	}
}

func notInCI(t *testing.T, script string) (rest string) {
	ci := rig.ReadFile(t, "../../internal/lab/suite/checks.go")
	for line := range strings.Lines(script) {
		command, _, _ := strings.Cut(line, "#")
		if !strings.HasPrefix(command, "./test.sh") && !strings.Contains(ci, `"`+strings.TrimSpace(command)+`"`) {
			rest += line
		}
	}
	return rest
}

// movedPorts pairs the addresses that `tso dev` has by default with those that it has now.
func movedPorts(t *testing.T, addresses []string) (pairs []string) {
	help, _ := exec.Command(rig.Binary, "dev", "--help").Output()
	for flag, moved := range map[string][]string{"store-port": addresses[:rig.DevMembers], "server-port": addresses[rig.DevMembers:]} {
		usual := regexp.MustCompile(`--` + flag + ` .*\(default (\d+)\)`).FindSubmatch(help)
		if usual == nil {
			t.Fatalf("the help of tso dev gives no default for --%s", flag)
		}
		first, _ := strconv.Atoi(string(usual[1]))
		for i, address := range moved {
			pairs = append(pairs, fmt.Sprint("127.0.0.1:", first+i), address)
		}
	}
	return pairs
}
