package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// Tenants with a part to play. At first tenant t is in group t, and the operator's own are in the yard.
const (
	busyTenant   = 1 // It gets a third of the calls.
	pdTenants    = 6 // TiKV's clients ask for 1 to 6. The operator moves 5 and 6.
	probed       = 3 // Probes ask for 1 to 3.
	firstYard    = 7 // The groups between which the operator moves tenants.
	yardGroups   = 6
	scratch      = 1_000_001 // The first of the tenants to which the operator does everything.
	scratchSize  = 6
	kept         = scratch + scratchSize // The first of those that are left to episodes.
	keptSize     = 6
	localTenants = 5 // For each client machine: see localTenant.
)

// localTenant returns one of the tenants that a client machine asks for far more than the others do, under localCalls.
func localTenant(machine string, i int) uint64 {
	return uint64(990 + int(machine[1]-'1')*localTenants + i)
}

// An extra is a further load, which only some episodes have.
type extra string

const (
	largeRanges  extra = "large ranges" // The probed tenants take 65,536 values at a time.
	manyBounds   extra = "many bounds"  // So that servers hold some such requests at every moment of an outage.
	localCalls   extra = "local calls"
	faultyCaller extra = "faulty caller" // See neglect.
	busyAgent    extra = "busy agent"    // See keepBusy.
	quietCallers extra = "quiet callers" // See callQuietly.
	travelers    extra = "travelers"     // There is a second cell. See travelSources.
	snapshots    extra = "snapshots"     // See snapshotSources.
)

// loadConfig describes a client machine's load.
type loadConfig struct {
	Machine, Zone   string
	Origin          time.Duration
	Seed            uint64
	Store           []string // For clients that learn of new members.
	AllMembers      []string // For those that do not.
	Servers, Agents []string
	Certificates    string // Empty without TLS.
	Tenants         int
	GoClients       int
	RecordTo        string

	East, EastServers []string // The second cell's members and servers, if there is one.

	OnlyUDP     bool // Leave out the callers that cannot use UDP.
	OlderAgents bool // They speak no frames.
	Extra       extra
	Careful     bool   // See searcher.
	Cluster     string // The ID that HTTP and gRPC callers name, if any.
}

// A caller makes one call, and fills in its outcome.
type caller func(ctx context.Context, c *call)

// A source is the callers of one kind.
type source struct {
	kind    string
	rate    float64 // Calls a second.
	callers []caller
	tenant  func(caller int) uint64 // Nil for the usual skew.
}

type load struct {
	loadConfig
	random *rand.Rand // The first generator's alone.

	mu  sync.Mutex
	out *json.Encoder
}

// runLoad makes calls in an open loop: each begins when it is due, whatever became of earlier ones.
// SIGTERM ends it once the calls under way have had their 10 s, and SIGINT at once.
func runLoad(config loadConfig) {
	file := bufio.NewWriterSize(must(os.Create(config.RecordTo)), 1<<16)
	l := &load{loadConfig: config, random: rand.New(rand.NewPCG(config.Seed, 0)), out: json.NewEncoder(file)}
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT)
	generating, _ := signal.NotifyContext(ctx, syscall.SIGTERM)
	sources, further := l.sources(ctx), l.furtherSources(ctx)
	fmt.Println("ready")

	var calls sync.WaitGroup
	if l.Extra == quietCallers {
		calls.Go(func() { l.callQuietly(ctx, generating, &calls) })
	}
	calls.Go(func() { l.generate(ctx, generating, further, rand.New(rand.NewPCG(config.Seed, 1)), &calls) })
	l.generate(ctx, generating, sources, l.random, &calls)
	time.AfterFunc(promisedWait+time.Second, cancel)
	calls.Wait()
	l.mu.Lock()
	check(file.Flush())
}

// generate begins calls, which last until ctx ends at most, for as long as generating lasts.
func (l *load) generate(ctx, generating context.Context, sources []source, random *rand.Rand, calls *sync.WaitGroup) {
	total := 0.0
	for _, s := range sources {
		total += s.rate
	}
	rate := total
	if l.Extra == quietCallers {
		rate /= quietSlowdown
	}
	for due := l.now(); generating.Err() == nil; {
		due += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		time.Sleep(due - l.now())
		c, ask := l.draw(sources, total, random)
		c.Due = due
		calls.Go(func() { l.perform(ctx, c, ask) })
		if l.now()-due > starved { // The machine was paused or starved, as that call shows the judge.
			due = l.now() - 100*time.Millisecond // It wakes to a burst of calls, as a database would.
		}
	}
}

// perform makes a call, and records it.
func (l *load) perform(ctx context.Context, c *call, ask caller) {
	c.Began = l.now()
	c.Asked = c.Began
	ask(ctx, c)
	c.Done = l.now()
	l.write(c)
}

func (l *load) now() time.Duration { return now() - l.Origin }

func (l *load) write(c *call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	check(l.out.Encode(c))
}

func (l *load) draw(sources []source, total float64, random *rand.Rand) (*call, caller) {
	s := sources[0]
	for i, left := 0, random.Float64()*total; i < len(sources) && left >= 0; i++ {
		s, left = sources[i], left-sources[i].rate
	}
	who := random.IntN(len(s.callers))
	c := &call{Machine: l.Machine, Kind: s.kind, Count: 1}
	switch share := random.Float64(); {
	case s.tenant != nil:
		c.Tenant = s.tenant(who)
		return c, s.callers[who]
	case share < 0.33:
		c.Tenant = busyTenant
	case share < 0.5:
		c.Tenant = scratch + random.Uint64N(scratchSize+keptSize)
	default: // Tenant t gets about 1/t of these.
		c.Tenant = uint64(2 * math.Pow(float64(l.Tenants)/2, random.Float64()))
	}
	if random.IntN(10) == 0 {
		c.Count += random.Uint64N(100)
	}
	return c, s.callers[who]
}
