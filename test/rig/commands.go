package rig

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// DevMembers is the size of the store that `tso dev` starts.
const DevMembers = 4

var (
	processRow   = regexp.MustCompile(`^\s+(?:store|server)-\d+\s+(\S+)`)
	timestampRow = regexp.MustCompile(`^\s+\d{18}$`)
)

// StartDev returns once `tso dev` has said all that it has to say.
func StartDev(t *testing.T, flags ...string) (dev *exec.Cmd, addresses []string, tempDir string) {
	t.Parallel()
	tempDir = t.TempDir()
	dev = exec.CommandContext(t.Context(), Binary, append(Words("dev --store-port 0 --server-port 0"), flags...)...)
	dev.Env = slices.Concat(os.Environ(), Environment, []string{"TMPDIR=" + tempDir})
	dev.Stderr = t.Output()
	stdout, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dev.Wait() }) // A member that still ran would write its files again as the directory is removed.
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
	if len(addresses) != DevMembers+3 {
		t.Fatalf("tso dev listed %v; want four members and three servers", addresses)
	}
	return dev, addresses, tempDir
}

// Scrape returns the sum over some processes of each series, by its name and labels.
func Scrape(t *testing.T, processes ...*cluster.Process) map[string]float64 {
	t.Helper()
	sums := map[string]float64{}
	for _, p := range processes {
		for line := range strings.Lines(Fetch(t, "http://"+p.Address+"/metrics")) {
			if at := strings.LastIndex(line, " "); !strings.HasPrefix(line, "#") {
				value, _ := strconv.ParseFloat(strings.TrimSpace(line[at:]), 64)
				sums[line[:at]] += value
			}
		}
	}
	return sums
}

func Fetch(t *testing.T, url string) string {
	t.Helper()
	response, err := (&http.Client{Timeout: Patience}).Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: %s, %v", url, response.Status, err)
	}
	return string(body)
}

// Printed runs a command with --json, and decodes what it prints.
func Printed[T any](r *Rig, format string, args ...any) (value T) {
	r.T.Helper()
	r.Must(json.Unmarshal([]byte(r.Operate(format+" --json", args...)), &value))
	return value
}

func (r *Rig) Events(flags string) []report.Event {
	r.T.Helper()
	return Printed[struct{ Events []report.Event }](r, "events %s", flags).Events
}

// Prints runs a command, and fails unless its output mentions something.
func (r *Rig) Prints(command, mention string) string {
	r.T.Helper()
	out := r.Operate("%s", command)
	if !strings.Contains(out, mention) {
		r.T.Errorf("tso %s printed\n%s\nwant a mention of %q", command, out, mention)
	}
	return out
}
