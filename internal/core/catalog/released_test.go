package catalog

import (
	"bytes"
	"compress/gzip"
	"flag"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

// Each release keeps the logs that this package's tests committed, with a digest of what every entry did. A later build
// must make the same of those logs, or its members would part from the release's during an upgrade.

var keep = flag.String("keep", "", "record the tests' logs in this directory; see test/testdata/releases/keep.sh")

const (
	releases  = "../../../test/testdata/releases"
	rulesFile = "catalog-logs.gz"
	needsGate = "this change needs a gate: see Formats in CONTRIBUTING.md"

	// A log is cut short at these sizes, so that the file stays small and replays in a few seconds.
	maxKeptEntries      = 450
	maxKeptEntryBytes   = 1024
	maxKeptCatalogBytes = 4096
)

// rules is what a release keeps of its catalog's behaviour.
type rules struct {
	Newest version.Cluster
	Kinds  []Kind
	Logs   []*keptLog
}

type keptLog struct {
	Test    string
	Entries []keptEntry
}

type keptEntry struct {
	_       struct{} `cbor:",toarray"`
	At      ids.Position
	Command []byte
	Digest  uint32
}

func TestReleasedLogsGiveTheStatesThatTheyGave(t *testing.T) {
	forEachRelease(t, func(t *testing.T, released rules) {
		for _, log := range released.Logs {
			c := New()
			for _, e := range log.Entries {
				var cmd Command
				if err := codec.DecodeExactly(e.Command, &cmd); err != nil {
					t.Fatalf("cannot read an entry of %s: %v; %s", log.Test, err, needsGate)
				}
				if result := c.Apply(e.At, &cmd); digest(c, result) != e.Digest {
					t.Fatalf("entry %d of %s has another effect than it had; %s\n%s", e.At.Revision, log.Test, needsGate, show(cmd))
				}
			}
		}
	})
}

func TestReleasedVersionsKnowNoNewOperation(t *testing.T) {
	forEachRelease(t, func(t *testing.T, released rules) {
		for _, kind := range declaredKinds() {
			if !slices.Contains(released.Kinds, kind) {
				t.Logf("operation %q is new, so %s", kind, needsGate)
				smallAt(t, released.Newest).refusesFor(Operation{Kind: kind}, "there is no operation")
			}
		}
	})
}

func forEachRelease(t *testing.T, test func(*testing.T, rules)) {
	files := assert.Must(filepath.Glob(filepath.Join(releases, "*", rulesFile)))
	if len(files) == 0 {
		t.Fatalf("%s holds no release", releases)
	}
	for _, file := range files {
		t.Run(filepath.Base(filepath.Dir(file)), func(t *testing.T) {
			unzipped := assert.Must(gzip.NewReader(bytes.NewReader(assert.Must(os.ReadFile(file)))))
			var released rules
			assert.NoError(codec.Decode(assert.Must(io.ReadAll(unzipped)), &released))
			test(t, released)
		})
	}
}

// digest sums up a catalog and what its last entry told servers and operators. It leaves out the history and the words
// of refusals, on which no decision rests.
func digest(c *Catalog, result Result) uint32 {
	state := *c
	state.History = History{}
	outcomes := make([][]any, len(result.Outcomes))
	for i, o := range result.Outcomes {
		outcomes[i] = []any{o.Request, o.Group, o.Err != nil, o.Err != nil && o.Err.Busy}
	}
	return crc32.ChecksumIEEE(append(state.Snapshot(), codec.Encode([]any{result.Delta, result.Raised, outcomes})...))
}

// declaredKinds finds the constants of type Kind in the package's source.
func declaredKinds() (kinds []Kind) {
	for _, file := range assert.Must(filepath.Glob("*.go")) {
		for _, match := range regexp.MustCompile(`\sKind += "(.+?)"`).FindAllSubmatch(assert.Must(os.ReadFile(file)), -1) {
			kinds = append(kinds, Kind(match[1]))
		}
	}
	return kinds
}

var recorded struct {
	sync.Mutex
	logs []*keptLog
}

// newKeptLog returns a log for a fixture's entries, or nil unless a release is being kept.
func newKeptLog(t testing.TB) *keptLog {
	if *keep == "" {
		return nil
	}
	recorded.Lock()
	defer recorded.Unlock()
	log := &keptLog{Test: t.Name()}
	recorded.logs = append(recorded.logs, log)
	return log
}

func (l *keptLog) add(at ids.Position, command []byte) {
	if l != nil && len(l.Entries) < maxKeptEntries {
		l.Entries = append(l.Entries, keptEntry{At: at, Command: command})
	}
}

// addDigests replays the log, and cuts it short where it grows too large or leaves this build's versions.
func (l *keptLog) addDigests() {
	c := New()
	for i, e := range l.Entries {
		var cmd Command
		assert.NoError(codec.Decode(e.Command, &cmd))
		result := c.Apply(e.At, &cmd)
		if len(e.Command) > maxKeptEntryBytes || c.ApproximateBytes() > maxKeptCatalogBytes || c.Version.Check() != nil {
			l.Entries = l.Entries[:i]
			return
		}
		l.Entries[i].Digest = digest(c, result)
	}
}

func TestMain(m *testing.M) {
	if m.Run() != 0 || *keep == "" {
		return
	}
	slices.SortStableFunc(recorded.logs, func(a, b *keptLog) int { return strings.Compare(a.Test, b.Test) })
	for _, log := range recorded.logs {
		log.addDigests()
	}
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	assert.Must(zipped.Write(codec.Encode(rules{Newest: version.Newest, Kinds: declaredKinds(), Logs: recorded.logs})))
	assert.NoError(zipped.Close())
	assert.NoError(os.WriteFile(filepath.Join(*keep, rulesFile), file.Bytes(), 0o644))
}
