package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// A cluster is advanced, backed up, sent back to snapshots, lost, and restored from any of its files, again and again. Its
// operator declares the advances that a file lacks, and otherwise does just what the messages say.
func TestNoLifeOfAClusterSendsATenantBack(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, seed)
			steps := []func(){l.wait, l.wait, l.advance, l.advance, l.importMany, l.delete, l.backUp, l.backUp, l.blackout, l.drill, l.goBack, l.speedClocks, l.restore, l.restore}
			for range 30 {
				pick(l, steps...)()
				l.serve()
			}
		})
	}
}

// advance is an entry in the operator's own records.
type advance struct {
	tenants []ids.TenantID
	to      stamp.Timestamp
}

// savedFile is a backup, with the advances that it has.
type savedFile struct {
	path string
	has  []*advance
}

// life is a cluster and its successors.
type life struct {
	*testCluster
	rand *rand.Rand
	dir  string

	files    []savedFile
	printed  []Advances // By the restores so far.
	advances []*advance
	has      []*advance                       // Those that the present cluster has.
	past     map[ids.TenantID]stamp.Timestamp // The highest value that each tenant can have been given.
}

func newLife(t *testing.T, seed uint64) *life {
	w := &world{t: t, now: dawn}
	l := &life{testCluster: w.newCluster(), rand: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), past: map[ids.TenantID]stamp.Timestamp{}}
	l.must(catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 2, Tenants: 4}})
	l.run(minute)
	l.backUp()
	l.serve()
	return l
}

func pick[T any](l *life, among ...T) T { return among[l.rand.IntN(len(among))] }

func (l *life) span() stamp.Timestamp { return pick(l, stamp.Second, 20*stamp.Second, 5*minute, hour) }
func (l *life) wait()                 { l.run(l.span()) }

func (l *life) blackout() {
	l.now += l.span()
	l.restart()
}

// serve takes every tenant as high as the cluster can.
func (l *life) serve() {
	for tenant := range l.Owners.All() {
		offset, _ := l.OffsetOf(tenant)
		l.past[tenant] = max(l.past[tenant], max(l.GroupOf(tenant).Ceiling, l.Horizon.Limit)+offset)
	}
}

func (l *life) create(tenants ...ids.TenantID) {
	a := &advance{tenants, l.now + l.ahead + pick(l, minute, hour, 100*hour) + stamp.Timestamp(l.rand.Uint32())}
	l.t.Logf("at %d, tenant %d of %d goes to %d", l.now, tenants[0], len(tenants), a.to)
	l.must(catalog.Operation{Kind: catalog.Create, Tenants: tenants, To: a.to, Force: true})
	l.advances, l.has = append(l.advances, a), append(slices.Clip(l.has), a)
	l.serve()
}

func (l *life) advance() { l.create(ids.TenantID(1 + l.rand.IntN(6))) }

func (l *life) importMany() {
	var tenants []ids.TenantID
	for i := range ids.TenantID(maxNamed + 1) {
		tenants = append(tenants, 1000+i)
	}
	l.create(tenants...)
}

func (l *life) delete() {
	l.must(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{ids.TenantID(2 + l.rand.IntN(5))}})
}

func (l *life) backUp() {
	path := filepath.Join(l.dir, fmt.Sprint(len(l.files), ".backup"))
	assert.NoError(os.WriteFile(path, assert.Must(l.Backup(l.t.Context())), 0o600))
	l.files = append(l.files, savedFile{path, l.has})
	l.t.Logf("at %d, cluster %d is saved in %s", l.now, l.Cluster, filepath.Base(path))
}

// goBack loses an advance to snapshots. The store starts on those, maybe several times, before it is backed up and given up.
func (l *life) goBack() {
	snapshot, term, has := l.Clone(), l.term, l.has
	l.wait()
	l.advance()
	l.wait()
	l.serve()
	l.Catalog, l.term, l.has = snapshot, term, has
	for range pick(l, 1, 2, 20) {
		l.blackout()
		l.run(pick(l, 0, minute))
	}
	l.backUp()
	l.restoreFrom(l.files[len(l.files)-1])
}

// speedClocks lets the clocks run ahead until the cluster is lost.
func (l *life) speedClocks() {
	l.ahead = pick(l, minute, 24*hour)
	for range l.rand.IntN(3) {
		l.run(stamp.Second)
		pick(l, l.wait, l.backUp)()
	}
	l.serve()
	l.restore()
}

func (l *life) drill() {
	rehearsal, request := l.newCluster(), Request{Drill: true, ClocksAhead: true, AdvancedTo: []string{fmt.Sprint(uint64(l.now + 1000*hour))}}
	first, second := pick(l, l.files...), pick(l, l.files...)
	if _, err := request.run(l.t.Context(), rehearsal, nil, first.path); err != nil {
		l.t.Fatal(err)
	}
	same := string(assert.Must(os.ReadFile(first.path))) == string(assert.Must(os.ReadFile(second.path)))
	if _, err := request.run(l.t.Context(), rehearsal, nil, second.path); (err == nil) != same {
		l.t.Fatalf("a drill of %s, where %s had been drilled, got %v", second.path, first.path, err)
	}
}

func (l *life) restore() { l.restoreFrom(pick(l, l.files...)) }

// declare returns the advances that a file lacks, each with its tenant or without, and the time that wrong clocks would show.
func (l *life) declare(f savedFile) string {
	words := []string{"none"}
	for _, a := range l.advances {
		switch {
		case slices.Contains(f.has, a) && l.rand.IntN(4) > 0: // Sometimes the operator is not sure.
		case len(a.tenants) > 1 || l.rand.IntN(4) == 0:
			words = append(words, fmt.Sprint(uint64(a.to+l.ahead)))
		default:
			words = append(words, fmt.Sprintf("%d=%d", a.tenants[0], a.to))
		}
	}
	if l.ahead > 0 {
		words = append(words, fmt.Sprint(uint64(l.now+l.ahead+minute)))
		for _, after := range l.printed { // No receipt can know that the clocks' lead came on top of its own.
			after.Any = max(after.Any, l.now) + l.ahead
			words = append(words, after.String())
		}
	}
	return strings.Join(words, ",")
}

// spell returns some name of a file.
func (l *life) spell(path string) string {
	if l.rand.IntN(3) > 0 {
		return path
	}
	link := filepath.Join(l.t.TempDir(), "latest")
	assert.NoError(os.Symlink(path, link))
	return link
}

var valueToGive = regexp.MustCompile(`give --advanced-to ([\d=,]+);`)

// restoreFrom loses the cluster, restores a file, and demands that every tenant there has ever been continues above its past.
func (l *life) restoreFrom(f savedFile) {
	l.now += l.span()
	request := Request{Stopped: true, AdvancedTo: []string{l.declare(f)}, ClocksAhead: l.ahead > 0}
	l.testCluster, l.has = l.newCluster(), l.advances
	l.oldBuild, l.lostWith = pick(l, false, true), pick(l, nil, nil, context.DeadlineExceeded)
	for told := 0; ; told++ {
		outcome, err := request.run(l.t.Context(), l.testCluster, nil, l.spell(f.path))
		l.t.Logf("at %d, %s is restored into %d with %+v: %v", l.now, filepath.Base(f.path), l.Cluster, request, err)
		if !errors.Is(err, admin.ErrRefused) {
			l.printed = append(l.printed, outcome.After)
			break
		}
		switch value := valueToGive.FindStringSubmatch(err.Error()); {
		case told == 3:
			l.t.Fatal("the messages lead nowhere")
		case value != nil:
			request.AdvancedTo = value[1:]
		case strings.Contains(err.Error(), "clocks"):
			request.ClocksAhead, request.AdvancedTo = true, append(request.AdvancedTo, fmt.Sprint(uint64(l.now+25*hour)))
		}
		l.run(5 * stamp.Second)
	}
	tenants := slices.Sorted(maps.Keys(l.past))
	l.must(catalog.Operation{Kind: catalog.Create, Tenants: tenants})
	for _, tenant := range tenants {
		offset, _ := l.OffsetOf(tenant)
		if first := l.GroupOf(tenant).Floor + offset; first < l.past[tenant] {
			l.t.Fatalf("tenant %d goes back by %d ms", tenant, (l.past[tenant]-first)/stamp.Millisecond)
		}
	}
}
